/** Proves earlier blocks from one certificate, through the block accumulator in its state. */

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as P from "micro-packed";
import { assertVerified } from "../errors.js";
import { defineList, defineStruct, hashCoder, safeU64Coder } from "../formats/borsh.js";
import { type BlockHeader, certifiedHeaderCoder } from "../formats/consensus.js";
import { computeRoot, hashLeaf, hashListCoder } from "./merkle.js";
import { rangeProofCoder, selectKey, verifyRange } from "./state.js";

export interface ProvenLeaves {
  /** Lower heights precede the accumulator. */
  firstHeight: number;
  leaves: Map<number, Uint8Array>;
}

export const MAX_PROVEN_HEIGHTS = 128;
const ACCUMULATOR_KEY = `ff${hex.encode(utf8ToBytes("blocks"))}`;

const accumulatorCoder = defineStruct({ firstHeight: safeU64Coder, root: hashCoder });
export const blockProofCoder = defineStruct({
  anchor: certifiedHeaderCoder,
  stateProof: rangeProofCoder,
  leaves: defineList(defineStruct({ height: safeU64Coder, hash: P.bytes(32) })),
  siblings: hashListCoder,
});

export function computeBlockLeaf({ blockId, resultHash }: BlockHeader): Uint8Array {
  return hashLeaf(hex.decode(blockId), hex.decode(resultHash));
}

/** The caller verifies the certificate of `anchor`. */
export function verifyLeaves({
  anchor,
  stateProof,
  leaves,
  siblings,
}: P.UnwrapCoder<typeof blockProofCoder>): ProvenLeaves {
  const [entry] = verifyRange(anchor.result.stateRoot, selectKey(ACCUMULATOR_KEY), stateProof).entries;
  const accumulator = entry && accumulatorCoder.decode(entry.value);
  const firstHeight = accumulator?.firstHeight ?? anchor.header.height;
  const nodes = leaves.map(({ height, hash }) => ({ index: height - firstHeight, hash }));
  assertVerified(
    nodes.length === 0 ||
      computeRoot(anchor.header.height - firstHeight, nodes, siblings) === accumulator?.root,
    "the block proof does not match the certified accumulator",
  );
  return { firstHeight, leaves: new Map(leaves.map(({ height, hash }) => [height, hash])) };
}
