/** A chain in memory with valid certificates and proofs. It encodes them without the package's coders. */

import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { computeChainId, encodeAddress } from "../../dist/index.js";

const ZERO_HASH = Buffer.alloc(32);
/** A `success` without fills or links. */
export const SUCCESS_RECEIPT = Buffer.alloc(19);

const joinBytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const hashBytes = (...parts) =>
  createHash("sha256")
    .update(joinBytes(...parts))
    .digest();
const encodeU64 = (value) => Buffer.from(BigUint64Array.of(BigInt(value)).buffer);
const encodeU32 = (value) => encodeU64(value).subarray(0, 4);
const encodeBytes = (bytes) => joinBytes(encodeU32(bytes.length), bytes);
const encodeList = (items) => joinBytes(encodeU32(items.length), Buffer.concat(items));
const hashValue = (domain, ...parts) => hashBytes(encodeBytes(domain), ...parts);

export function generateValidator(name) {
  const { privateKey, publicKey } = generateKeyPairSync("ed25519");
  return { name, privateKey, publicKey: publicKey.export({ type: "spki", format: "der" }).subarray(-32) };
}

function buildTree(leaves, indexes = []) {
  const siblings = [];
  let [level, known] = [leaves, indexes];
  while (level.length > 1) {
    siblings.push(
      ...known.flatMap((index) => (known.includes(index ^ 1) || !level[index ^ 1] ? [] : [level[index ^ 1]])),
    );
    known = [...new Set(known.map((index) => index >> 1))];
    level = level.flatMap((left, index, nodes) =>
      index % 2 ? [] : [nodes[index + 1] ? hashBytes([1], left, nodes[index + 1]) : left],
    );
  }
  return {
    root: hashBytes([2], encodeU64(leaves.length), level[0] ?? ZERO_HASH),
    proof: encodeList(siblings),
  };
}

const TOPIC_RANGE = joinBytes(encodeU32(0), encodeU32(0xffffffff), hashBytes());
const EVENTS_TREE = buildTree([hashBytes([0], TOPIC_RANGE)], [0]);
/** Proves that a topic of any block has no events. */
export const EMPTY_TOPIC = {
  events: "",
  proof: joinBytes(TOPIC_RANGE, encodeU32(0), encodeU32(1), EVENTS_TREE.proof).toString("base64"),
};

/** The state has only the accumulator, so one leaf proves every range. */
function buildState(accumulatorRoot) {
  const [key, value] = [joinBytes([255], "blocks"), joinBytes(encodeU64(0), accumulatorRoot)];
  const records = joinBytes([0, 0], encodeU32(1), [key.length, value.length], encodeU32(0), key, value);
  let top = hashBytes(records);
  for (let depth = 0; depth < 6; depth++) top = hashBytes(top, Buffer.alloc(96));
  const layout = joinBytes(encodeU32(2), encodeU32(0));
  const leaves = encodeList([joinBytes(encodeU32(0), encodeBytes(records))]);
  return {
    root: hashValue("state", layout, top),
    proof: joinBytes(layout, encodeU32(0), leaves, encodeList([])),
  };
}

export class MockChain {
  /** The block of height `h` has index `h - 1`. */
  blocks = [];
  changeProofs = [];

  /** `governanceKeys` has one key for each validator, or none. */
  constructor(validatorCount = 4, governanceKeys = []) {
    this.validators = Array.from({ length: validatorCount }, (_, index) =>
      generateValidator(`validator-${index}`),
    );
    const validators = this.validators.map(({ name, publicKey }, index) => ({
      name,
      public_key: encodeAddress(publicKey),
      region: "local",
      governance_key: governanceKeys[index] && encodeAddress(governanceKeys[index].publicKey),
    }));
    this.genesis = {
      chain_name: "mock",
      block_interval: "10ms",
      state_root: ZERO_HASH.toString("hex"),
      validators,
    };
    this.chainId = computeChainId(this.genesis);
    this.epochId = Buffer.from(this.chainId, "hex");
    this.leaves = [hashBytes([0], this.epochId, ZERO_HASH)];
    this.commitBlock([], { time: (Date.now() - 600_000) * 1000 });
    this.commitBlock();
  }

  get tip() {
    return this.blocks.at(-1);
  }

  /** Returns a copy that continues independently with the same keys. */
  createFork() {
    const { blocks, changeProofs, leaves } = this;
    return Object.assign(Object.create(MockChain.prototype), this, {
      blocks: [...blocks],
      changeProofs: [...changeProofs],
      leaves: [...leaves],
    });
  }

  /** Returns the signatures of the first quorum of `keys`. */
  signMessage(kind, message, keys = this.validators) {
    const signedBytes = joinBytes([`jonquil/${kind}`.length + 32], `jonquil/${kind}`, this.epochId, message);
    const quorum = keys.slice(0, Math.floor((keys.length * 2) / 3) + 1);
    return encodeList(
      quorum.map(({ privateKey }, index) => joinBytes([index, 0], sign(null, signedBytes, privateKey))),
    );
  }

  commitBlock(
    transactions = [],
    {
      receipt = SUCCESS_RECEIPT,
      metadataHash = ZERO_HASH,
      time = Math.max(Date.now() * 1000, this.tip.time + 1),
    } = {},
  ) {
    const height = this.blocks.length + 1;
    const ids = transactions.map(({ id }) => Buffer.from(id, "hex"));
    const fragments = ids.flatMap((_, index) =>
      index % 64 ? [] : [hashBytes(...ids.slice(index, index + 64))],
    );
    const header = joinBytes(
      ...[encodeU64(height), Buffer.alloc(6), this.tip?.blockId ?? this.epochId, encodeU64(time)],
      ...[encodeU32(ids.length), encodeU32(0), hashValue("fragments", encodeList(fragments)), metadataHash],
    );
    const state = buildState(buildTree(this.leaves).root);
    const receiptLeaves = ids.map((id) => hashBytes([0], id, receipt));
    const result = joinBytes(state.root, buildTree(receiptLeaves).root, EVENTS_TREE.root);
    const [blockId, resultHash] = [hashValue("header", header), hashValue("result", result)];
    const vote = joinBytes(encodeU64(height), encodeU32(0), [1, 1], blockId, resultHash);
    const certificate = joinBytes(vote, this.signMessage("vote", vote));
    const answer = { height, certifiedHeader: joinBytes(header, result, certificate).toString("base64") };
    this.leaves.push(hashBytes([0], blockId, resultHash));
    this.blocks.push({
      height,
      time,
      blockId,
      header,
      certificate,
      answer,
      state,
      transactions,
      receipt,
      receiptLeaves,
    });
    return this.tip;
  }

  /**
   * Replaces the first `count` validators. `approvers` makes it a change of version 2, and `assignments` has pairs of a
   * validator and its new governance key.
   */
  commitChange(count, { approvers, assignments = [] } = {}) {
    const removed = this.validators.slice(0, count);
    const added = removed.map(({ name }) => generateValidator(`next-${name}`));
    let change = joinBytes(
      ...[
        encodeU32(this.changeProofs.length),
        this.epochId,
        encodeList(removed.map(({ publicKey }) => publicKey)),
      ],
      encodeList(
        added.map(({ name, publicKey }) =>
          joinBytes(encodeBytes(name), publicKey, encodeBytes("local"), encodeBytes("localhost:1")),
        ),
      ),
    );
    const pairs = assignments.map((keys) => joinBytes(...keys.map(({ publicKey }) => publicKey)));
    if (approvers) change = joinBytes([255, 255, 255, 255], change, [0], encodeList(pairs));
    const { height, header, certificate } = this.commitBlock([], {
      metadataHash: hashValue("change metadata", change, ZERO_HASH),
    });
    const approvals = approvers ? this.signMessage("validator-change", change, approvers) : [];
    this.changeProofs.push(joinBytes(change, ZERO_HASH, header, certificate, approvals).toString("base64"));
    this.epochId = hashValue("epoch", change, encodeU64(height));
    this.validators = [...this.validators.slice(count), ...added];
    this.commitBlock();
  }

  listTransactions() {
    return this.blocks.flatMap(({ transactions }) => transactions);
  }

  proveTransaction(id) {
    const block = this.blocks.find(({ transactions }) => transactions.some((item) => item.id === id));
    if (!block) return undefined;
    const index = block.transactions.findIndex((item) => item.id === id);
    const proof = buildTree(block.receiptLeaves, [index]).proof.toString("base64");
    return {
      ...block.answer,
      transactions: [{ index, id, receipt: block.receipt.toString("base64") }],
      proof,
    };
  }

  proveState(rangeCount = 1) {
    return {
      ...this.tip.answer,
      proof: encodeList(Array(rangeCount).fill(this.tip.state.proof)).toString("base64"),
    };
  }

  proveBlocks(heights) {
    const leaves = encodeList(heights.map((height) => joinBytes(encodeU64(height), this.leaves[height])));
    const anchor = Buffer.from(this.tip.answer.certifiedHeader, "base64");
    return joinBytes(
      anchor,
      this.tip.state.proof,
      leaves,
      buildTree(this.leaves.slice(0, -1), heights).proof,
    ).toString("base64");
  }
}
