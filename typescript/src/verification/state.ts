/** Range proofs of the state, which show presence, absence and completeness. */

import * as P from "micro-packed";
import { assertVerified } from "../errors.js";
import {
  bytesCoder,
  defineDecoder,
  defineList,
  defineStruct,
  type Hash,
  hashBytes,
  hashValue,
} from "../formats/borsh.js";
import { computeTop, hashListCoder, type TreeShape } from "./merkle.js";

/** The first `limit` entries from `start` up to but excluding `end`. Keys are in hex, which sorts like the bytes. */
export interface KeyRange {
  start: string;
  end: string;
  limit: number;
}

export interface StateEntry {
  key: string;
  value: Uint8Array;
}

export interface ProvenRange {
  entries: StateEntry[];
  hasMore: boolean;
}

type RangeProof = P.UnwrapCoder<typeof rangeProofCoder>;

export const MAX_PROOF_ENTRIES = 10_000;
const SLOTS_PER_LEAF = 4;
/** Holds the empty key. As a link, it ends the key list. */
const SENTINEL_SLOT = 0;

const STATE_TREE: TreeShape = {
  arity: 4,
  minDepth: 6,
  hashParent: (children) => hashBytes(...children, new Uint8Array(32 * (4 - children.length))),
};

export const rangeProofCoder = defineStruct({
  slotCount: P.U32LE,
  firstFreeSlot: P.U32LE,
  firstSlot: P.U32LE,
  leaves: defineList(defineStruct({ index: P.U32LE, records: bytesCoder })),
  siblings: hashListCoder,
});
const recordsCoder = P.array(
  null,
  defineStruct({
    keyLength: P.U8,
    valueLength: P.U8,
    next: P.U32LE,
    key: P.hex("keyLength"),
    value: P.bytes("valueLength"),
  }),
);

export function selectKey(key: string): KeyRange {
  return { start: key, end: `${key}00`, limit: 1 };
}

/** The end sorts after every key with `prefix`, because "g" follows all hexadecimal digits. */
export function selectPrefix(prefix: string, limit = MAX_PROOF_ENTRIES): KeyRange {
  return { start: prefix, end: `${prefix}g`, limit };
}

/** Returns the records of `proof` by slot. */
function verifyRecords(stateRoot: Hash, { slotCount, firstFreeSlot, leaves, siblings }: RangeProof) {
  const nodes = leaves.map(({ index, records }) => ({ index, hash: hashBytes(records) }));
  const top = computeTop(STATE_TREE, Math.ceil(slotCount / SLOTS_PER_LEAF), nodes, siblings);
  const root = hashValue("state", P.U32LE.encode(slotCount), P.U32LE.encode(firstFreeSlot), top);
  assertVerified(root === stateRoot, "the range proof does not match the certified state root");
  return new Map(
    leaves.flatMap(({ index, records }) =>
      recordsCoder
        .decode(records)
        .map((record, offset) => [index * SLOTS_PER_LEAF + offset, record] as const),
    ),
  );
}

/** Returns up to `MAX_PROOF_ENTRIES` of the first entries of the range. */
export function verifyRange(
  stateRoot: Hash,
  { start, end, limit }: KeyRange,
  proof: RangeProof,
): ProvenRange {
  const mismatch = "the range proof does not cover the requested range";
  const records = verifyRecords(stateRoot, proof);
  const entries: StateEntry[] = [];
  let record = records.get(proof.firstSlot);
  // Any other slot with an empty key is on the free list.
  assertVerified(
    record && record.key <= start && (record.key !== "" || proof.firstSlot === SENTINEL_SLOT),
    mismatch,
  );
  while (record.key < end) {
    if (record.key >= start) {
      if (entries.length === Math.min(limit, MAX_PROOF_ENTRIES)) return { entries, hasMore: true };
      entries.push(record);
    }
    if (record.next === SENTINEL_SLOT || `${record.key}00` === end) break;
    record = records.get(record.next);
    assertVerified(record, mismatch);
  }
  return { entries, hasMore: false };
}

/** `encodedProofs` has one proof for each `MAX_PROOF_ENTRIES` of each range. Each is verified before the next is decoded. */
export function verifyRanges(
  stateRoot: Hash,
  ranges: readonly KeyRange[],
  encodedProofs: Uint8Array,
): ProvenRange[] {
  const verifyProofs = (reader: P.Reader) => {
    let remainingCount = P.U32LE.decodeStream(reader);
    const verifyParts = (range: KeyRange): ProvenRange => {
      assertVerified(remainingCount-- > 0, "the answer lacks a range proof");
      const { entries, hasMore } = verifyRange(stateRoot, range, rangeProofCoder.decodeStream(reader));
      if (!hasMore || entries.length === range.limit) return { entries, hasMore };
      const rest = verifyParts({
        start: `${entries.at(-1)?.key}00`,
        end: range.end,
        limit: range.limit - entries.length,
      });
      return { entries: entries.concat(rest.entries), hasMore: rest.hasMore };
    };
    const provenRanges = ranges.map(verifyParts);
    assertVerified(remainingCount === 0, "the answer has a surplus range proof");
    return provenRanges;
  };
  return defineDecoder(verifyProofs).decode(encodedProofs);
}
