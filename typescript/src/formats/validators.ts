/** The validators of the genesis, and the changes of their set or of the parameters. */

import * as P from "micro-packed";
import {
  type Address,
  addressCoder,
  bytesCoder,
  defineDecoder,
  defineList,
  defineOption,
  defineStruct,
  hashCoder,
  safeU64Coder,
  stringCoder,
} from "./borsh.js";
import { certificateCoder, headerCoder, signaturesCoder } from "./consensus.js";

export interface Validator {
  name: string;
  publicKey: Address;
  region: string;
  /** Approves changes instead of `publicKey`. */
  governanceKey?: Address;
}

export type ChangeProof = P.UnwrapCoder<typeof changeProofCoder>;

/** Starts a change of version 2, where one of version 1 has its epoch. */
const VERSION_2_MARKER = 0xffff_ffff;

const validatorFields = { name: stringCoder, publicKey: addressCoder, region: stringCoder };

export const genesisCoder = defineStruct({
  chainName: stringCoder,
  blockIntervalUs: P.U128LE,
  stateRoot: hashCoder,
  validators: defineList(defineStruct(validatorFields)),
});
/** Follows `genesisCoder` if any validator has a governance key. */
export const governanceKeysCoder = defineList(defineOption(addressCoder));

const keyChangeCoder = defineStruct({
  epoch: P.U32LE,
  epochId: hashCoder,
  removed: defineList(addressCoder),
  added: defineList(defineStruct({ ...validatorFields, peerAddress: stringCoder })),
});
const parametersCoder = defineOption(
  defineStruct({ blockIntervalUs: defineOption(safeU64Coder), settings: bytesCoder }),
);
const assignmentsCoder = defineList(defineStruct({ publicKey: addressCoder, governanceKey: addressCoder }));

const changeCoder = defineDecoder((reader) => {
  const remainingBytes = reader.bytes(reader.leftBytes, true);
  const isVersion2 = P.U32LE.decode(reader.bytes(4, true)) === VERSION_2_MARKER;
  if (isVersion2) reader.bytes(4);
  const fields = keyChangeCoder.decodeStream(reader);
  const hasParametersTag = isVersion2 || fields.removed.length + fields.added.length === 0;
  const parameters = hasParametersTag ? parametersCoder.decodeStream(reader) : null;
  const assignments = isVersion2 ? assignmentsCoder.decodeStream(reader) : [];
  const bytes = remainingBytes.subarray(0, remainingBytes.length - reader.leftBytes);
  return { ...fields, isVersion2, parameters, assignments, bytes };
});

export const changeProofCoder = defineDecoder((reader) => {
  const change = changeCoder.decodeStream(reader);
  return {
    change,
    remainderHash: reader.bytes(32),
    header: headerCoder.decodeStream(reader),
    certificate: certificateCoder.decodeStream(reader),
    approvals: change.isVersion2 ? signaturesCoder.decodeStream(reader) : undefined,
  };
});
