/** The cases of vectors/. A mock node serves each proof, so the client itself must accept or reject it. */

import { readFileSync } from "node:fs";
import { beforeEach, describe, expect, test } from "vitest";
import { ChainClock, provesFastClock } from "../../dist/clock.js";
import { toBlockHeader } from "../../dist/formats/consensus.js";
import { decodeCharges, decodeMarketEvents, decodeOrderEnds } from "../../dist/formats/events.js";
import { encodePayload } from "../../dist/formats/payload.js";
import { linkedReceiptCoder } from "../../dist/formats/receipt.js";
import { signPayload } from "../../dist/formats/transaction.js";
import { changeProofCoder } from "../../dist/formats/validators.js";
import {
  computeChainId,
  decodeAddress,
  SigningKey,
  Transaction,
  VerificationError,
} from "../../dist/index.js";
import { canAbandon, computeMargin, computeOmissionDeadline } from "../../dist/submission/abandonment.js";
import { followLinks, HISTORY_LIST } from "../../dist/verification/account-lists.js";
import { blockProofCoder, computeBlockLeaf, verifyLeaves } from "../../dist/verification/block-proof.js";
import { Committee } from "../../dist/verification/committee.js";
import { verifyTopic } from "../../dist/verification/merkle.js";
import { freezeClock } from "../support/clock.js";
import { collectItems } from "../support/helpers.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";

const readVectors = (name) =>
  JSON.parse(readFileSync(new URL(`../../../vectors/${name}.json`, import.meta.url)));
const decodeBase64 = (text) => new Uint8Array(Buffer.from(text, "base64"));
const decodeHex = (text) => new Uint8Array(Buffer.from(text, "hex"));
const [genesis, signing, proofs] = ["genesis", "signing", "proofs"].map(readVectors);
const { chainId } = signing;
const block = { height: 1, certifiedHeader: proofs.certifiedHeader };

beforeEach(freezeClock);

function parsePayload({ memo, ...fields }) {
  const parseValue = (key, value) =>
    /^\d+$/.test(value) && (typeof value === "string" || key === "deadline") ? BigInt(value) : value;
  return { ...JSON.parse(JSON.stringify(fields), parseValue), memo: decodeHex(memo) };
}

async function serveAnswers(overrides) {
  return createClient([await startNode({ genesis }, overrides)], { streamTimeoutMs: 1 });
}

/** Returns the value of `promise`, unless the case must be rejected. */
async function expectVerdict(promise, expected) {
  if (expected !== null) return promise;
  await expect(promise).rejects.toThrow(VerificationError);
  return null;
}

describe("signing.json", () => {
  test("chain ID", () => expect(computeChainId(genesis)).toBe(chainId));

  test.each([...signing.signing, ...signing.sessionSigning])("signs $name", async (vector) => {
    const key = await SigningKey.fromKeyFile(`\uFEFF# comment\r\n${signing.secretKey.toUpperCase()}\r\n\r\n`);
    const sequencing = vector.nonce
      ? { nonce: BigInt(vector.nonce) }
      : { sessionId: BigInt(vector.sessionId), after: vector.after ?? undefined };
    const payload = vector.payload ? parsePayload(vector.payload) : undefined;
    const transaction = await signPayload(
      key,
      chainId,
      sequencing,
      vector,
      payload ? encodePayload(payload) : new Uint8Array(),
    );
    expect([transaction.toBase64(), transaction.id, transaction.signer]).toEqual([
      vector.transaction,
      vector.id,
      signing.address,
    ]);
    expect(transaction.payload).toEqual(payload);
  });

  test.each(signing.transactions)("transaction: $name", async (vector) => {
    const validateTransaction = async () => {
      const transaction = Transaction.fromBase64(vector.transaction);
      const isValid =
        (transaction.payload || transaction.isSkip) && (await transaction.verifySignature(chainId));
      return isValid ? transaction.id : null;
    };
    expect(await validateTransaction().catch(() => null)).toBe(vector.expected);
  });

  test.each(signing.addresses)("address: $name", ({ address, expected }) => {
    if (expected) expect(decodeAddress(address)).toEqual(decodeHex(expected));
    else expect(() => decodeAddress(address)).toThrow(address);
  });
});

describe.each(readVectors("contents").blocks)("contents.json: $name", ({ transactions }) => {
  test.each(transactions)("decodes $name", ({ expected, ...vector }) => {
    const { isSkip, payload } = Transaction.fromBase64(vector.transaction);
    expect(isSkip).toBe(expected.isSkip);
    if (expected.payload) {
      const { operation, memo } = expected.payload;
      expect(payload).toMatchObject({ operation: { op: operation.op }, memo: decodeHex(memo) });
    } else expect(payload).toBeUndefined();
    const { receipt } = linkedReceiptCoder.decode(decodeBase64(vector.receipt));
    expect([receipt.result, receipt.reason]).toEqual([expected.receipt.result, expected.receipt.reason]);
  });
});

describe("proofs.json", () => {
  test.each(proofs.headers)("header: $name", async ({ certifiedHeader, expected }) => {
    const client = await serveAnswers({ getBlock: () => ({ height: 1, certifiedHeader }) });
    expect([await expectVerdict(client.getBlock(), expected)]).toMatchObject([expected]);
    expect(client.highestHeight).toBe(expected ? 1 : 0);
  });

  test.each(proofs.idLists)("ID list: $name", async ({ transactionIds, expected }) => {
    const client = await serveAnswers({ getBlock: () => ({ ...block, transactionIds }) });
    const answer = await expectVerdict(client.getTransactionIds(1), expected);
    if (expected) expect(answer.value).toEqual(transactionIds);
  });

  test.each(proofs.receipts)("receipt: $name", async ({ transactions, proof, expected }) => {
    const client = await serveAnswers({
      getTransaction: () => ({ confirmation: { ...block, transactions, proof } }),
    });
    const confirmation = await expectVerdict(
      client.getConfirmation(transactions[0]?.id ?? chainId),
      expected,
    );
    if (expected) expect(confirmation.receiptBytes).toEqual(decodeBase64(transactions[0].receipt));
  });

  test.each(proofs.accounts)("account: $name", async ({ address, proof, expected }) => {
    const client = await serveAnswers({ getAccount: () => ({ ...block, proof }) });
    const answer = await expectVerdict(client.getBalance(address), expected);
    if (expected)
      expect(answer.value).toEqual({ asset: 0, free: BigInt(expected.free), held: BigInt(expected.held) });
  });

  test.each(proofs.events)("events: $name", async (vector) => {
    const header = await (await serveAnswers({ getBlock: () => block })).getBlock();
    const verifyEvents = () => verifyTopic(header, vector.market, vector);
    if (vector.expected) expect(verifyEvents()).toEqual(decodeBase64(vector.events));
    else expect(verifyEvents).toThrow(VerificationError);
  });
});

test.each(readVectors("block_proofs").blockProofs)(
  "block_proofs.json: $name",
  async ({ proof, decisions, expected }) => {
    const verifyProof = async () => {
      const decoded = blockProofCoder.decode(decodeBase64(proof));
      const { certificate } = decoded.anchor;
      const { firstHeight, leaves } = verifyLeaves(decoded);
      const isValid =
        toBlockHeader(decoded.anchor).resultHash === certificate.vote.resultHash &&
        (await Committee.fromGenesis(genesis).verifyCertificate(certificate)) &&
        decisions.every(
          (decision) => String(leaves.get(decision.height)) === String(computeBlockLeaf(decision)),
        );
      return isValid ? { firstHeight } : null;
    };
    expect(await verifyProof().catch(() => null)).toEqual(expected);
  },
);

test.each(readVectors("changes").changes)("changes.json: $name", async (vector) => {
  const followChanges = async () => {
    let committee = Committee.fromGenesis(vector.genesis);
    for (const proof of vector.proofs)
      committee = await committee.verifyChange(changeProofCoder.decode(decodeBase64(proof)));
    const validators = committee.validators.map(({ name, region, publicKey, governanceKey }) => ({
      name,
      region,
      public_key: publicKey,
      governance_key: governanceKey,
    }));
    return { chainId: computeChainId(vector.genesis), epochId: committee.epochId, validators };
  };
  expect(await expectVerdict(followChanges(), vector.expected)).toEqual(vector.expected);
});

describe("history.json", () => {
  const cases = readVectors("history").history;
  const formatPosition = ({ confirmation }) => `${confirmation.header.height}:${confirmation.index}`;

  test.each(cases.filter(({ cursor }) => !cursor))(
    "first page: $name",
    async ({ address, page, expected }) => {
      const result = { positions: [], fees: [], nextCursor: null };
      const getAccountHistory = ({ cursor }) => {
        if (!cursor) return page;
        result.nextCursor = cursor;
        throw buildRpcError("HistoryPruned", "otherNode");
      };
      const client = await serveAnswers({ getAccountHistory });
      const readPage = async () => {
        for await (const entry of client.getAccountHistory(address)) {
          result.positions.push(formatPosition(entry));
          result.fees.push(entry.charges ? Number(entry.charges.fee) : null);
        }
      };
      const reading = readPage().catch((error) =>
        error.kind === "HistoryPruned" ? undefined : Promise.reject(error),
      );
      expect(
        await expectVerdict(
          reading.then(() => result),
          expected,
        ),
      ).toEqual(expected);
    },
  );

  test.each(cases.filter(({ cursor }) => cursor))(
    "later page: $name",
    async ({ address, cursor, page, expected }) => {
      const blocks = page.batches.map(({ confirmations }) => confirmations);
      const client = await serveAnswers({
        getBlock: ({ height }) => blocks.find((item) => item.height === height),
      });
      const verifyPage = async () => {
        const headers = await Promise.all(blocks.map(({ height }) => client.getBlock(height)));
        const entries = page.batches.flatMap((batch, index) =>
          HISTORY_LIST.verifyBatch(headers[index], batch, address).reverse(),
        );
        const [height, index] = cursor.split(":").map(Number);
        const next = followLinks({ height, index }, entries);
        return {
          positions: entries.map(({ value }) => formatPosition(value)),
          fees: entries.map(({ value }) => (value.charges ? Number(value.charges.fee) : null)),
          nextCursor: `${next.height}:${next.index}`,
        };
      };
      expect(await expectVerdict(verifyPage(), expected)).toEqual(expected);
    },
  );

  const { address, page } = cases.find(({ name }) => name === "whole history");
  const [newest, oldest] = page.batches;
  const findBatch = (name) => cases.find((item) => item.name === name).page.batches[0];

  test("a transaction by ID needs its own bytes and its charges", async () => {
    const { confirmations, transactions, charges } = findBatch("fees of a sender");
    const readTransaction = async (overrides) => {
      const result = {
        confirmation: confirmations,
        transaction: transactions[0],
        charges: charges[0],
        ...overrides,
      };
      return (await serveAnswers({ getTransaction: () => result })).getTransaction(
        confirmations.transactions[0].id,
      );
    };
    const details = await readTransaction({});
    expect(details).toMatchObject({ payer: details.transaction.signer, charges: { fee: 1n } });
    for (const overrides of [
      { transaction: transactions[1] },
      { charges: { ...charges[0], events: "" } },
      { charges: null },
    ]) {
      await expect(readTransaction(overrides)).rejects.toThrow(VerificationError);
    }
  });

  test.each([
    ["an omitted block", 1, [{ account: newest }]],
    ["a repeated block", 1, [{ account: oldest }, { account: oldest }]],
    ["a false idle", 1, [{ account: oldest }, { idle: page.heads }]],
    ["an omitted first entry of a block", 2, [{ account: findBatch("page that ends in a block") }]],
    ["an omitted last entry of a block", 2, [{ account: findBatch("page from a cursor") }]],
    ["an entry of another account", 2, [{ account: findBatch("fees of a sender") }]],
  ])("an account stream fails over after %s", async (_, fromHeight, notifications) => {
    const startStreamNode = (listNotifications) =>
      startNode(
        { genesis },
        {
          subscribeAccount: (params, { sendNotification }) =>
            void listNotifications(params).map((item) => sendNotification(item)),
        },
      );
    const faulty = await startStreamNode(() => notifications);
    const honest = await startStreamNode((params) =>
      [oldest, newest]
        .filter((batch) => batch.confirmations.height >= params.fromHeight)
        .map((account) => ({ account })),
    );
    const stream = createClient([faulty, honest]).subscribeAccount(address, { fromHeight });
    const updates = await collectItems(stream, ({ header }) => header.height >= 3);
    const expected = ["1:7", "1:27", "1:47", "3:0", "3:2"].slice(fromHeight === 1 ? 0 : 3);
    expect(updates.flatMap(({ value }) => value.map(formatPosition))).toEqual(expected);
    expect(honest.countCalls("subscribeAccount")).toBe(1);
  });
});

describe("execution.json", () => {
  const { blocks } = readVectors("execution");

  test("decodes the refund of a sponsored account", () => {
    const page = decodeBase64(blocks.find(({ name }) => name.startsWith("a sponsored cancel")).charges);
    expect(decodeCharges(page, 2)).toEqual({ fee: 1n, deposit: 0n, refund: 0n });
    expect(decodeCharges(page, 2, false)).toEqual({ fee: 0n, deposit: 0n, refund: 24n });
  });

  test.each(blocks)("decodes $name", ({ transactions, events, charges }) => {
    const receipts = transactions.map((item, index) => {
      expect(Transaction.fromBase64(item.transaction).payload).toEqual(parsePayload(item.payload));
      expect(decodeCharges(decodeBase64(charges), index)).toHaveProperty("fee");
      return linkedReceiptCoder.decode(decodeBase64(item.receipt)).receipt;
    });
    const fills = receipts
      .flatMap((receipt) => receipt.results ?? receipt)
      .flatMap((receipt) => receipt.fills ?? []);
    expect(decodeMarketEvents(decodeBase64(events)).trades).toMatchObject(fills);
  });

  test("decodes fees, deposits and order ends", () => {
    const { events, charges, orderEnds } = blocks.find(({ name }) => name === "fill-or-kill, and a rebate");
    const trade = {
      makerSide: "sell",
      price: 1230n,
      quantity: 4500n,
      takerFee: 12n,
      makerFee: 0n,
      makerRebate: 4n,
    };
    expect(decodeMarketEvents(decodeBase64(events)).trades).toMatchObject([trade]);
    expect(decodeCharges(decodeBase64(charges), 0)).toEqual({ fee: 1n, deposit: 24n, refund: 0n });
    expect(decodeOrderEnds(decodeBase64(orderEnds)).map(({ reason }) => reason)).toEqual(["filled"]);
  });
});

test.each(readVectors("clock").barriers)("clock.json: $name", ({ barrier, block, monotonic, expected }) => {
  expect(provesFastClock(barrier, block, monotonic)).toBe(expected);
});

test.each(readVectors("clock").programs)("clock.json: $name", ({ steps }) => {
  const clock = new ChainClock();
  for (const step of steps) {
    if (step.action === "header") clock.recordHeader(step.blockTime, step.monotonic);
    else if (step.action === "fastClock") clock.recordFastClock(step);
    else if (step.action === "signWithoutClient")
      expect({ time: step.systemTime, validFrom: clock.reserveValidFrom(step, false) }).toEqual(
        step.expected,
      );
    else if (!clock.isVerified(step)) expect(null).toBe(step.expected);
    else
      expect({ time: clock.computeTime(step), validFrom: clock.reserveValidFrom(step, true) }).toEqual(
        step.expected,
      );
  }
});

describe("abandonment", () => {
  const { gate, margins, omissionDeadlines } = readVectors("abandonment");
  test.each(gate)("$name", ({ reason, transaction, expected }) => {
    expect(canAbandon(reason, transaction)).toBe(expected);
  });
  test.each(margins)("$name", ({ expiryCount, expected }) => {
    expect(computeMargin(expiryCount)).toBe(expected);
  });
  test.each(omissionDeadlines)("$name", ({ validFrom, clockTime, blockTime, timeoutMicros, expected }) => {
    expect(computeOmissionDeadline(validFrom, clockTime, blockTime, timeoutMicros)).toBe(expected);
  });
});
