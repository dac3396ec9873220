"""The charges of docs/formats.md, implemented without any code of the product."""

from base64 import b64decode
from typing import NamedTuple

from formats import Commit, Json, Reader, decode_address, require_valid, verify_events
from links import find_payer, find_sender, parse_receipt

FIRST_CHARGES_TOPIC, PAGE_LENGTH = 2**17, 256


class Charges(NamedTuple):
    fee: int = 0
    deposit: int = 0
    refund: int = 0


def split_fields(data: bytes) -> list[bytes]:
    reader, fields = Reader(data), []
    while length := reader.read(1):
        fields.append(reader.read_fields(f"{length[0]}s")[0])
    return fields


def parse_charges(page: bytes, index: int, is_payer: bool = True) -> Charges | None:
    """Returns those of the payer, or else of the sponsored sender; None before rules version 5."""
    if not page:
        return None
    amounts = [int.from_bytes(it, "little") for it in split_fields(split_fields(page)[index % PAGE_LENGTH])]
    return Charges(*amounts[:3]) if is_payer else Charges(refund=sum(amounts[3:4]))


def verify_charges(commit: Commit, address: str, batch: Json) -> list[Charges | None]:
    """Returns what `address` has paid for each transaction of `batch`."""
    pages = {item["topic"]: b64decode(item["events"]) for item in batch["charges"]}
    for item in batch["charges"]:
        verify_events(commit, item["topic"], pages[item["topic"]], item["proof"])
    charges: list[Charges | None] = []
    for item, transaction in zip(batch["confirmations"]["transactions"], batch["transactions"], strict=True):
        receipt, key = parse_receipt(item["receipt"]), decode_address(address)
        is_payer = find_payer(transaction, receipt) == key
        if is_payer or find_sender(transaction, receipt) == key:
            topic = FIRST_CHARGES_TOPIC + item["index"] // PAGE_LENGTH
            require_valid(topic in pages, f"the charges of transaction {item['id']} are missing")
            charges.append(parse_charges(pages[topic], item["index"], is_payer))
        else:
            charges.append(Charges())
    return charges
