/** Headers and their certificates. */

import * as P from "micro-packed";
import { defineList, defineStruct, type Hash, hashCoder, hashValue, safeU64Coder } from "./borsh.js";

/** A header with the result of the block's execution. */
export interface BlockHeader extends P.UnwrapCoder<typeof headerCoder>, P.UnwrapCoder<typeof resultCoder> {
  blockId: Hash;
  resultHash: Hash;
}

export type Certificate = P.UnwrapCoder<typeof certificateCoder>;
export type CertifiedHeader = P.UnwrapCoder<typeof certifiedHeaderCoder>;

export const headerCoder = defineStruct({
  height: safeU64Coder,
  round: P.U32LE,
  proposer: P.U16LE,
  parentId: hashCoder,
  time: safeU64Coder,
  transactionCount: P.U32LE,
  bodyBytes: P.U32LE,
  fragmentsHash: hashCoder,
  metadataHash: hashCoder,
});

const resultCoder = defineStruct({ stateRoot: hashCoder, receiptsRoot: hashCoder, eventsRoot: hashCoder });

/** Decodes only a precommit for a block, because no other vote commits anything. */
export const precommitCoder = P.struct({
  height: safeU64Coder,
  round: P.U32LE,
  kind: P.magic(P.U8, 1),
  hasDecision: P.magic(P.bool, true),
  blockId: hashCoder,
  resultHash: hashCoder,
});

export const signaturesCoder = defineList(defineStruct({ validatorIndex: P.U16LE, signature: P.bytes(64) }));
export const certificateCoder = defineStruct({ vote: precommitCoder, signatures: signaturesCoder });

export const certifiedHeaderCoder = defineStruct({
  header: headerCoder,
  result: resultCoder,
  certificate: certificateCoder,
});

export function computeBlockId(header: CertifiedHeader["header"]): Hash {
  return hashValue("header", headerCoder.encode(header));
}

export function toBlockHeader({ header, result }: Omit<CertifiedHeader, "certificate">): BlockHeader {
  const resultHash = hashValue("result", resultCoder.encode(result));
  return Object.freeze({ ...header, ...result, blockId: computeBlockId(header), resultHash });
}
