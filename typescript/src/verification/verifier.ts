/** Decides which headers are committed. Every other proof is checked against such a header. */

import { equalBytes } from "@noble/curves/utils.js";
import { decodeBase64 } from "#bytes";
import { type ChainClock, readClocks } from "../clock.js";
import {
  assertVerified,
  ConflictingCertificatesError,
  isFatalError,
  isTransientError,
  UnprovableBlockError,
} from "../errors.js";
import {
  type BlockHeader,
  type CertifiedHeader,
  certifiedHeaderCoder,
  toBlockHeader,
} from "../formats/consensus.js";
import { type ChangeProof, changeProofCoder } from "../formats/validators.js";
import { MAX_CERTIFICATE_LENGTH } from "../transport/connection.js";
import type { Endpoint } from "../transport/endpoint.js";
import type { EndpointPool } from "../transport/pool.js";
import { EndpointTurns } from "../transport/turns.js";
import { listRange, SharedTasks, setBounded } from "../utilities.js";
import {
  blockProofCoder,
  computeBlockLeaf,
  MAX_PROVEN_HEIGHTS,
  type ProvenLeaves,
  verifyLeaves,
} from "./block-proof.js";
import type { Committee } from "./committee.js";

/** A value that a proof ties to the block of `header`. */
export interface Verified<T> {
  header: BlockHeader;
  value: T;
}

/** Any part of an untrusted answer that names a block. */
export interface CertifiedAnswer {
  height: number;
  certifiedHeader: string;
}

const MAX_CACHED_HEADERS = 4096;
const MAX_RECENT_ANSWERS = 16;
const MAX_CACHED_BLOCK_PROOFS = 256;

export class Verifier {
  /** The highest verified height, below which no read of the latest state is accepted. */
  highestHeight: number;
  /** The latest verified block time of the current epoch. */
  latestTime = 0;
  /** The highest difference of a verified block time and the monotonic time of its verification, in microseconds. */
  #timeOffset?: number;
  committee: Committee;
  /** Up to this height a certificate proves nothing: its keys are retired, or it precedes the checkpoint. */
  #retiredHeight: number;
  readonly #endedEpochs: { committee: Committee; proof: ChangeProof }[] = [];
  readonly #headers = new Map<number, BlockHeader>();
  readonly #blockProofs = new Map<string, Promise<ProvenLeaves>>();
  /** Lets concurrent answers of one endpoint share the verification of a certificate. */
  readonly #verifications = new SharedTasks<string, BlockHeader>();
  /** The recent answers by height, whose repetitions need no decoding. */
  readonly #recentAnswers = new Map<number, { certifiedHeader: string; header: BlockHeader }>();
  readonly #pool: EndpointPool;
  readonly #changeTurns: EndpointTurns;
  readonly #blockProofTurns: EndpointTurns;
  /** The endpoints whose change proofs are being fetched in the background. */
  readonly #changeSources = new Set<Endpoint>();

  constructor(
    trusted: Committee,
    pool: EndpointPool,
    private readonly clock: ChainClock,
  ) {
    this.committee = trusted;
    this.highestHeight = trusted.epoch > 0 ? trusted.firstHeight : 0;
    this.#retiredHeight = trusted.firstHeight - 1;
    this.#pool = pool;
    this.#changeTurns = new EndpointTurns(pool);
    this.#blockProofTurns = new EndpointTurns(pool);
  }

  /** Verifies the header of an answer of `source`, which must supply any change proofs that it needs. */
  async verifyHeader(
    { height, certifiedHeader }: CertifiedAnswer,
    source: Endpoint,
    minHeight = 0,
  ): Promise<BlockHeader> {
    const recent = this.#recentAnswers.get(height);
    const isKnown =
      recent &&
      recent.certifiedHeader === certifiedHeader &&
      hasSameDecision(recent.header, this.#headers.get(height));
    const header = isKnown
      ? recent.header
      : await this.#verifications.joinTask(`${source.name} ${certifiedHeader}`, () =>
          this.#verifyCertified(certifiedHeaderCoder.decode(decodeBase64(certifiedHeader)), source),
        );
    assertVerified(header.height === height, `expected height ${height}, found ${header.height}`);
    if (certifiedHeader.length <= MAX_CERTIFICATE_LENGTH)
      setBounded(this.#recentAnswers, height, { certifiedHeader, header }, MAX_RECENT_ANSWERS);
    assertVerified(
      height >= minHeight,
      `the answer is at height ${height}, below the minimum height ${minHeight}`,
    );
    return header;
  }

  /** Applies all change proofs that `source` has. Only its own answers end that, but other endpoints shorten it. */
  async fetchChanges(source: Endpoint): Promise<void> {
    for (let hasMore = true; hasMore;) {
      const page = this.#fetchChangePage(source);
      hasMore = await this.#changeTurns.runStep((endpoint) => {
        if (endpoint !== source) void this.#fetchChangesInBackground(endpoint);
        return page;
      });
    }
  }

  async #fetchChangesInBackground(source: Endpoint): Promise<void> {
    if (this.#changeSources.has(source)) return;
    this.#changeSources.add(source);
    try {
      while (await this.#fetchChangePage(source));
    } catch (error) {
      source.reportError(error);
    }
    this.#changeSources.delete(source);
  }

  /** Returns whether `source` has brought the client closer to its epoch, and claims further proofs. */
  async #fetchChangePage(source: Endpoint): Promise<boolean> {
    const fromEpoch = this.committee.epoch;
    const page = await source.callMethod<{ epoch: number; proofs: string[] }>("getValidatorChanges", {
      fromEpoch,
    });
    for (const [index, encoded] of page.proofs.entries()) {
      const proof = changeProofCoder.decode(decodeBase64(encoded));
      const epoch = fromEpoch + index;
      assertVerified(
        proof.change.epoch === epoch,
        `expected the change of epoch ${epoch}, found ${proof.change.epoch}`,
      );
      await this.#applyChange(proof);
    }
    return this.committee.epoch > fromEpoch && this.committee.epoch < page.epoch;
  }

  async #applyChange(proof: ChangeProof): Promise<void> {
    const { committee } = this;
    if (proof.change.epoch < committee.epoch) return;
    const next = await committee.verifyChange(proof);
    if (this.committee !== committee) return;
    this.committee = next;
    this.#endedEpochs.push({ committee, proof });
    if (!proof.change.parameters) {
      const retired = this.#endedEpochs.findLast((epoch) => epoch.committee.isRetiredBy(next));
      this.#retiredHeight = Math.max(this.#retiredHeight, retired?.proof.header.height ?? 0);
    }
    this.highestHeight = Math.max(this.highestHeight, proof.header.height);
    this.latestTime = proof.header.time;
    this.#headers.clear();
  }

  async #verifyCertified(certified: CertifiedHeader, source: Endpoint): Promise<BlockHeader> {
    const header = toBlockHeader(certified);
    const { height } = header;
    // A change proof that arrives during an iteration voids its result.
    while (!hasSameDecision(header, this.#headers.get(height))) {
      const { committee } = this;
      const isValid =
        height < this.#getMinAnchorHeight()
          ? await this.#hasLeaf(header)
          : await this.#hasQuorum(header, certified);
      if (!isValid && this.committee === committee) await this.fetchChanges(source);
      if (this.committee !== committee) continue;
      assertVerified(
        isValid,
        `the block at height ${height} is not certified: the node is faulty, or of another chain than the genesis`,
      );
      if (!hasSameDecision(header, this.#headers.get(height) ?? header)) {
        throw new ConflictingCertificatesError(`two different blocks are certified at height ${height}`);
      }
      setBounded(this.#headers, height, header, MAX_CACHED_HEADERS);
    }
    this.highestHeight = Math.max(this.highestHeight, height);
    this.latestTime = Math.max(this.latestTime, header.time);
    this.#timeOffset = Math.max(this.#timeOffset ?? -Infinity, header.time - performance.now() * 1000);
    this.clock.recordHeader(header.time, readClocks().monotonic);
    return header;
  }

  /** Returns the local time, unless the verified blocks support only an earlier one. A fast clock then blames no node. */
  estimateChainTime(): number {
    return Math.min(Date.now() * 1000, (this.#timeOffset ?? Infinity) + performance.now() * 1000);
  }

  async #hasQuorum(header: BlockHeader, { certificate }: CertifiedHeader): Promise<boolean> {
    if (certificate.vote.height !== header.height || !hasSameDecision(header, certificate.vote)) return false;
    const epoch = this.#endedEpochs.find(({ proof }) => header.height <= proof.header.height);
    if (!epoch) return this.committee.verifyCertificate(certificate);
    if (header.height === epoch.proof.header.height)
      return hasSameDecision(header, epoch.proof.certificate.vote);
    return header.time <= epoch.proof.header.time && epoch.committee.verifyCertificate(certificate);
  }

  /**
   * Returns the lowest height whose certificate suffices. A change proof fixes the last retired block, but retired keys
   * signed that proof too, so it counts only until a later block is known.
   */
  #getMinAnchorHeight(): number {
    return Math.min(this.highestHeight, this.#retiredHeight + 1);
  }

  /** Whether the block accumulator has `header`. One proof covers the adjacent heights, which streams and scans need next. */
  async #hasLeaf(header: BlockHeader): Promise<boolean> {
    const minHeight = this.#getMinAnchorHeight();
    const pageStart = header.height - (header.height % MAX_PROVEN_HEIGHTS);
    const key = `${this.committee.epoch} ${minHeight} ${pageStart}`;
    const heights = listRange(pageStart, Math.min(pageStart + MAX_PROVEN_HEIGHTS, minHeight));
    const request = this.#blockProofs.get(key) ?? this.#fetchBlockProof(heights, minHeight);
    setBounded(this.#blockProofs, key, request, MAX_CACHED_BLOCK_PROOFS);
    const { firstHeight, leaves } = await request.catch((cause) => {
      this.#blockProofs.delete(key);
      if (isFatalError(cause) || isTransientError(cause)) throw cause;
      throw new UnprovableBlockError(`no endpoint proves the block at height ${header.height}: ${cause}`, {
        cause,
      });
    });
    const leaf = leaves.get(header.height);
    if (!leaf) {
      throw new UnprovableBlockError(
        `height ${header.height} needs a block proof, but the accumulator starts at ${firstHeight}`,
      );
    }
    return equalBytes(leaf, computeBlockLeaf(header));
  }

  #fetchBlockProof(heights: number[], minHeight: number): Promise<ProvenLeaves> {
    const fetchProof = async (endpoint: Endpoint) => {
      const result = await endpoint.callMethod<{ proof: string }>("getBlockProof", { heights, minHeight });
      const proof = blockProofCoder.decode(decodeBase64(result.proof));
      assertVerified(
        proof.anchor.header.height >= minHeight,
        `the anchor of the block proof is below height ${minHeight}`,
      );
      await this.#verifyCertified(proof.anchor, endpoint);
      const proven = verifyLeaves(proof);
      const isComplete = heights.every((height) => height < proven.firstHeight || proven.leaves.has(height));
      assertVerified(isComplete, "the block proof omits a requested height");
      return proven;
    };
    return this.#blockProofTurns.runStep((first) => this.#pool.tryEndpoints(fetchProof, first, true));
  }
}

function hasSameDecision(header: BlockHeader, other?: Pick<BlockHeader, "blockId" | "resultHash">): boolean {
  return header.blockId === other?.blockId && header.resultHash === other.resultHash;
}
