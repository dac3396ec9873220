/** The validator set of one epoch, and the files that a client trusts. */

import { assertVerified } from "../errors.js";
import { decodeAddress, type Hash, hashValue, normalizeAddress, safeU64Coder } from "../formats/borsh.js";
import { type Certificate, computeBlockId, precommitCoder } from "../formats/consensus.js";
import { buildSignedBytes, VerifyingKey, verifySignatures } from "../formats/keys.js";
import {
  type ChangeProof,
  genesisCoder,
  governanceKeysCoder,
  type Validator,
} from "../formats/validators.js";

interface ValidatorRecord {
  name: string;
  public_key: string;
  region: string;
  governance_key?: string | null;
}

/** The parsed content of `genesis.json`. */
export interface Genesis {
  chain_name: string;
  block_interval: string;
  state_root: string;
  validators: ValidatorRecord[];
}

/** The parsed output of `jonquil validators list --save-checkpoint`. */
export interface Checkpoint {
  chain_id: string;
  epoch: number;
  epoch_id: string;
  first_height: number;
  validators: ValidatorRecord[];
  block_interval?: string;
}

const MICROSECONDS_PER_UNIT: Record<string, number> = { s: 1e6, ms: 1e3, us: 1, ns: 1e-3 };

/** Converts a duration such as "1s 500ms" to microseconds. */
export function parseBlockInterval(text: string): number {
  let totalUs = 0;
  for (const part of text.trim().split(/\s+/)) {
    const [, count, unit = ""] = /^(\d+)(s|ms|us|ns)$/.exec(part) ?? [];
    totalUs += Number(count) * Number(MICROSECONDS_PER_UNIT[unit]);
  }
  if (Number.isNaN(totalUs)) throw new TypeError(`expected a block_interval such as "80ms", found "${text}"`);
  return Math.floor(totalUs);
}

function toValidators(records: ValidatorRecord[]): Validator[] {
  return records.map(({ name, public_key, region, governance_key }) => ({
    name,
    publicKey: normalizeAddress(public_key),
    region,
    governanceKey: governance_key ? normalizeAddress(governance_key) : undefined,
  }));
}

export function computeChainId(genesis: Genesis): Hash {
  if (!Array.isArray(genesis?.validators) || genesis.chain_name === undefined) {
    throw new TypeError("genesis must be the parsed content of genesis.json");
  }
  const fields = {
    chainName: genesis.chain_name,
    blockIntervalUs: BigInt(parseBlockInterval(genesis.block_interval)),
    stateRoot: genesis.state_root,
    validators: toValidators(genesis.validators),
  };
  const keys = fields.validators.map(({ governanceKey }) => governanceKey ?? null);
  const suffix = keys.some(Boolean) ? governanceKeysCoder.encode(keys) : new Uint8Array();
  return hashValue("genesis", genesisCoder.encode(fields), suffix);
}

/** A change has either keys or parameters. Each assignment is for another validator, and no key occurs twice. */
function isWellFormed(
  { removed, added, assignments, parameters }: ChangeProof["change"],
  next: Validator[],
): boolean {
  const hasKeys = removed.length + added.length + assignments.length > 0;
  const assignees = next.filter((validator) =>
    assignments.some(({ publicKey }) => publicKey === validator.publicKey),
  );
  const keys = next.flatMap(({ publicKey, governanceKey }) =>
    governanceKey ? [publicKey, governanceKey] : publicKey,
  );
  return (
    hasKeys === (parameters === null) &&
    assignees.length === assignments.length &&
    new Set(keys).size === keys.length
  );
}

export class Committee {
  #keys?: VerifyingKey[];

  private constructor(
    readonly epoch: number,
    /** Replaces the chain ID in the signed bytes of votes. */
    readonly epochId: Hash,
    readonly firstHeight: number,
    readonly validators: readonly Validator[],
    readonly blockIntervalUs: number,
  ) {}

  static fromGenesis(genesis: Genesis): Committee {
    const chainId = computeChainId(genesis);
    return new Committee(
      0,
      chainId,
      1,
      toValidators(genesis.validators),
      parseBlockInterval(genesis.block_interval),
    );
  }

  static fromCheckpoint(genesis: Genesis, checkpoint: Checkpoint): Committee {
    const { chain_id, epoch, epoch_id, first_height, validators, block_interval } = checkpoint;
    const chainId = computeChainId(genesis);
    if (chain_id !== chainId)
      throw new RangeError(`checkpoint has chain_id ${chain_id}, expected ${chainId}`);
    const intervalUs = parseBlockInterval(block_interval ?? genesis.block_interval);
    return new Committee(epoch, epoch_id, first_height, toValidators(validators), intervalUs);
  }

  get quorum(): number {
    return Math.floor((this.validators.length * 2) / 3) + 1;
  }

  verifyCertificate({ vote, signatures }: Certificate): Promise<boolean> {
    this.#keys ??= this.validators.map(({ publicKey }) => new VerifyingKey(decodeAddress(publicKey)));
    return this.#verifyQuorum(
      buildSignedBytes("vote", this.epochId, precommitCoder.encode(vote)),
      signatures,
      this.#keys,
    );
  }

  /** Verifies the proof that ends this epoch, and returns the next committee. */
  async verifyChange(proof: ChangeProof): Promise<Committee> {
    const { change, remainderHash, header, certificate } = proof;
    const isCommitted =
      change.epoch === this.epoch &&
      change.epochId === this.epochId &&
      header.height >= this.firstHeight &&
      header.metadataHash === hashValue("change metadata", change.bytes, remainderHash) &&
      certificate.vote.height === header.height &&
      certificate.vote.blockId === computeBlockId(header) &&
      (await this.verifyCertificate(certificate));
    assertVerified(isCommitted, `the change proof of epoch ${this.epoch} is invalid`);
    const remaining = this.validators.filter(({ publicKey }) => !change.removed.includes(publicKey));
    const validators = [...remaining, ...change.added].map((validator) => ({
      ...validator,
      ...change.assignments.find(({ publicKey }) => publicKey === validator.publicKey),
    }));
    assertVerified(isWellFormed(change, validators), `the change of epoch ${this.epoch} is malformed`);
    assertVerified(
      await this.#verifyApprovals(proof, validators),
      `the change of epoch ${this.epoch} lacks the approvals of the governance keys`,
    );
    const epochId = hashValue("epoch", change.bytes, safeU64Coder.encode(header.height));
    const intervalUs = change.parameters?.blockIntervalUs ?? this.blockIntervalUs;
    return new Committee(this.epoch + 1, epochId, header.height + 1, validators, intervalUs);
  }

  async #verifyApprovals({ change, approvals }: ChangeProof, next: Validator[]): Promise<boolean> {
    if (!approvals) return this.validators.every(({ governanceKey }) => !governanceKey);
    const nextKeys = new Set(next.map(({ governanceKey }) => governanceKey));
    const changesGovernanceKey = ({ publicKey, governanceKey }: Validator) =>
      (governanceKey && change.added.length > 0 && !nextKeys.has(governanceKey)) ||
      next.some((it) => it.publicKey === publicKey && it.governanceKey !== governanceKey);
    const signers = new Set(approvals.map(({ validatorIndex }) => validatorIndex));
    if (this.validators.some((validator, index) => !signers.has(index) && changesGovernanceKey(validator)))
      return false;
    const keys = this.validators.map(
      (validator) => new VerifyingKey(decodeAddress(validator.governanceKey ?? validator.publicKey)),
    );
    return this.#verifyQuorum(
      buildSignedBytes("validator-change", this.epochId, change.bytes),
      approvals,
      keys,
    );
  }

  /** Whether a quorum of distinct validators has signed, and every signature is valid. */
  async #verifyQuorum(
    signedBytes: Uint8Array,
    signatures: Certificate["signatures"],
    keys: VerifyingKey[],
  ): Promise<boolean> {
    const checks = [];
    let previousIndex = -1;
    for (const { validatorIndex, signature } of signatures) {
      const key = keys[validatorIndex];
      if (!key || validatorIndex <= previousIndex) return false;
      checks.push({ key, signature });
      previousIndex = validatorIndex;
    }
    return checks.length >= this.quorum && verifySignatures(signedBytes, checks);
  }

  /** Whether the keys that `latest` lacks form a quorum of this committee, together with `f` of its validators. */
  isRetiredBy(latest: Committee): boolean {
    const currentKeys = new Set(latest.validators.map(({ publicKey }) => publicKey));
    const removedCount = this.validators.filter(({ publicKey }) => !currentKeys.has(publicKey)).length;
    return removedCount + Math.floor((currentKeys.size - 1) / 3) >= this.quorum;
  }
}
