"""The genesis, the accounts and the random operations of all clients."""

import random
from functools import cache

from formats import Json, derive_test_key, encode_address

ASSET_COUNT, FEE, DEPOSIT, STEP_FEE, MAX_ORDER_ID = 3, 3, 5, 1, 6
FEE_ACCOUNTS = 99, 98
BASE_INDEXES = {"raw": 0, "python": 20, "typescript": 40, "cli": 60}
"""The first test account of each client. The following constants are offsets from it."""
FUNDED, LOW_BALANCE, SPONSORED, SPONSOR, FUNDER = range(4), range(4, 10), range(10, 12), 14, 15
TRADE_KEYS = {12: FUNDED[0], 13: LOW_BALANCE[0]}
"""The account of each trade key."""
GRANTEES = *SPONSORED, *LOW_BALANCE[:2]
"""The accounts that get allowances."""
ITEM_WEIGHTS = {
    "place": 8,
    "replace": 3,
    "cancel": 6,
    "cancel_all": 1,
    "reduce": 0.5,
    "schedule_cancel": 0.15,
}


@cache
def derive_address(index: int) -> str:
    return encode_address(bytes(derive_test_key("account", index).verify_key))


def list_allocations() -> list[tuple[str, int, int]]:
    """Returns the address, the asset and the amount of each balance of the genesis."""
    rows, assets = [(index, 0, 1000) for index in FEE_ACCOUNTS], range(ASSET_COUNT)
    for base in BASE_INDEXES.values():
        rows += [(base + offset, asset, 10**9) for offset in (*FUNDED, SPONSOR, FUNDER) for asset in assets]
        rows += [(base + offset, 0, 600) for offset in LOW_BALANCE]
        rows += [(base + offset, asset, 10**6 if asset else 1) for offset in SPONSORED for asset in assets]
    return [(derive_address(index), asset, amount) for index, asset, amount in rows]


ADDRESSES = sorted({address for address, _, _ in list_allocations()})


def draw_item(has_low_balance: bool, now: float) -> Json:
    order_id = random.randint(1, MAX_ORDER_ID)
    side = random.choice(["buy"] * (4 if has_low_balance else 1) + ["sell"])
    order = {"market": order_id % 2, "orderId": order_id}
    price = random.randint(16, 21) if side == "buy" else random.randint(20, 25)
    sizes = {"price": price, "quantity": random.randint(1, 6)}
    match name := random.choices(list(ITEM_WEIGHTS), list(ITEM_WEIGHTS.values()))[0]:
        case "place":
            time_in_force = random.choices(["gtc", "post_only", "ioc", "fok"], [4, 2, 1, 1])[0]
            return {"op": name, **order, "side": side, **sizes, "timeInForce": time_in_force}
        case "replace":
            return {
                "op": name,
                **order,
                "newOrderId": order_id,
                **sizes,
                "postOnly": random.random() < 0.3,
            }
        case "cancel":
            return {"op": name, **order}
        case "cancel_all":
            market, first_id = random.choice([None, None, 0, 1]), random.choice([0, 0, 0, 3])
            return {"op": name, "market": market, "fromOrderId": first_id}
        case "reduce":
            return {"op": name, **order, "quantity": random.randint(1, 3)}
    return {"op": name, "deadline": random.choice([None, int((now + random.uniform(0, 6)) * 1e6)])}


def draw_operation(base: int, offset: int, now: float) -> Json:
    """Returns an operation for the signer with the index `base + offset`."""
    if offset == FUNDER:
        recipient = derive_address(base + random.choice(LOW_BALANCE))
        return {"op": "transfer", "to": recipient, "asset": 0, "amount": random.randint(20, 400)}
    if offset == SPONSOR:
        account = derive_address(base + random.choice(GRANTEES))
        if random.random() < 0.15:
            return {"op": "revoke_allowance", "account": account}
        return {"op": "grant_allowance", "account": account, "limit": random.randint(50, 900)}
    if offset not in TRADE_KEYS and random.random() < 0.2:
        index = random.choice([*BASE_INDEXES.values()]) + random.choice([*FUNDED, *GRANTEES, SPONSOR])
        asset, amount = random.choice([0, 0, 0, 1]), random.randint(1, 120)
        return {"op": "transfer", "to": derive_address(index), "asset": asset, "amount": amount}
    if random.random() < 0.15:
        items = [draw_item(offset in LOW_BALANCE, now) for _ in range(random.randint(1, 4))]
        return {"op": "batch", "mode": random.choice(["per_item", "all_or_nothing"]), "items": items}
    return draw_item(offset in LOW_BALANCE, now)


def draw_post_dated_operation(base: int, offset: int, now: float) -> Json:
    while True:
        operation = draw_operation(base, offset, now)
        if all(
            it["op"] not in ("place", "replace", "schedule_cancel")
            for it in operation.get("items", [operation])
        ):
            return operation
