/** The binary Merkle tree of receipts, events and the block accumulator, and the flat one of transaction IDs. */

import { equalBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";
import * as P from "micro-packed";
import { decodeBase64 } from "#bytes";
import { assertVerified } from "../errors.js";
import { defineList, defineStruct, type Hash, hashBytes, hashValue, safeU64Coder } from "../formats/borsh.js";
import type { BlockHeader } from "../formats/consensus.js";
import { splitIntoChunks } from "../utilities.js";

export interface TreeNode {
  index: number;
  hash: Uint8Array;
}

export interface ProvenTopic {
  events: string;
  proof: string;
}

const IDS_PER_FRAGMENT = 64;
/** A range proof has up to 3 siblings on each of 15 levels, for each of about 10,000 leaves. */
const MAX_SIBLING_COUNT = 1 << 19;

export const hashListCoder = defineList(P.bytes(32), MAX_SIBLING_COUNT);
const topicRangeCoder = defineStruct({ firstTopic: P.U32LE, lastTopic: P.U32LE, eventsHash: P.bytes(32) });
const eventProofCoder = defineStruct({
  range: topicRangeCoder,
  index: P.U32LE,
  leafCount: P.U32LE,
  siblings: hashListCoder,
});

export function hashLeaf(...parts: Uint8Array[]): Uint8Array {
  return hashBytes(Uint8Array.of(0), ...parts);
}

export interface TreeShape {
  arity: number;
  minDepth: number;
  /** The last parent of a level may have fewer than `arity` children. */
  hashParent(children: Uint8Array[]): Uint8Array;
}

const BINARY_TREE: TreeShape = {
  arity: 2,
  minDepth: 0,
  hashParent: (children) =>
    children.length === 2 ? hashBytes(Uint8Array.of(1), ...children) : (children[0] as Uint8Array),
};

export function checkLeafIndexes(leafCount: number, leaves: { index: number }[]): void {
  const isValidLeaf = ({ index }: { index: number }, position: number) =>
    Number.isInteger(index) && index > (leaves[position - 1]?.index ?? -1) && index < leafCount;
  assertVerified(leaves.every(isValidLeaf), `the leaf indexes must ascend and be below ${leafCount}`);
}

/** Returns the top node. `siblings` are the nodes that `leaves` do not determine, level by level, left to right. */
export function computeTop(
  shape: TreeShape,
  leafCount: number,
  leaves: TreeNode[],
  siblings: Uint8Array[],
): Uint8Array {
  checkLeafIndexes(leafCount, leaves);
  let level = new Map(leaves.map(({ index, hash }) => [index, hash]));
  let siblingCount = 0;
  for (let width = leafCount, depth = 0; width > 1 || depth < shape.minDepth; depth++) {
    const parents = new Map<number, Uint8Array>();
    for (const parent of new Set(Array.from(level.keys(), (index) => Math.floor(index / shape.arity)))) {
      const children = [];
      for (let index = parent * shape.arity; index < width && children.length < shape.arity; index++) {
        const child = level.get(index) ?? siblings[siblingCount++];
        assertVerified(child, "the proof lacks a sibling");
        children.push(child);
      }
      parents.set(parent, shape.hashParent(children));
    }
    level = parents;
    width = Math.ceil(width / shape.arity);
  }
  const top = level.get(0);
  assertVerified(top && siblingCount === siblings.length, "the proof has no leaf, or a surplus sibling");
  return top;
}

export function computeRoot(leafCount: number, leaves: TreeNode[], siblings: Uint8Array[]): Hash {
  const top = computeTop(BINARY_TREE, leafCount, leaves, siblings);
  return hex.encode(hashBytes(Uint8Array.of(2), safeU64Coder.encode(leafCount), top));
}

/** Returns all events of `topic` in the block of `header`. */
export function verifyTopic(header: BlockHeader, topic: number, proven: ProvenTopic | undefined): Uint8Array {
  assertVerified(proven, `the answer lacks the events of topic ${topic}`);
  const events = decodeBase64(proven.events);
  const { range, index, leafCount, siblings } = eventProofCoder.decode(decodeBase64(proven.proof));
  const matchesRange =
    topic === range.firstTopic
      ? equalBytes(hashBytes(events), range.eventsHash)
      : events.length === 0 && range.firstTopic < topic && topic <= range.lastTopic;
  const root = computeRoot(leafCount, [{ index, hash: hashLeaf(topicRangeCoder.encode(range)) }], siblings);
  assertVerified(
    matchesRange && root === header.eventsRoot,
    `the events of topic ${topic} do not match the certified events root`,
  );
  return events;
}

/** Returns the IDs of all transactions in the block of `header`, in lower case so that they compare as strings. */
export function verifyTransactionIds(header: BlockHeader, ids: string[]): Hash[] {
  assertVerified(
    ids.length === header.transactionCount,
    `expected ${header.transactionCount} transaction IDs, found ${ids.length}`,
  );
  const hashFragment = (fragment: string[]) => {
    assertVerified(
      fragment.every((id) => id.length === 64),
      "a transaction ID must have 64 hexadecimal digits",
    );
    return hashBytes(hex.decode(fragment.join("")));
  };
  const hashes = splitIntoChunks(ids, IDS_PER_FRAGMENT).map(hashFragment);
  assertVerified(
    hashValue("fragments", hashListCoder.encode(hashes)) === header.fragmentsHash,
    "the transaction IDs do not match the certified header",
  );
  return ids.map((id) => id.toLowerCase());
}
