// The reads of one node, which share a connection of tally-read/1.
import { type DescMessage, type DescMethodUnary, type MessageInitShape, type MessageShape, create, fromBinary, toBinary } from '@bufbuild/protobuf';
import type { BranchKey } from './branch-key.js';
import type { Dialer, Target } from './dialer.js';
import type { Frames } from './frames.js';
import type { StateProof } from './tally/v1/common_pb.js';
import { LogService } from './tally/v1/log_pb.js';
import { type Certificate, parseNote } from './verify/certificate.js';
import { State } from './verify/state.js';
import type { Trust } from './verify/trust.js';
import { Decoder, EMPTY, concat, text, u64 } from './verify/wire.js';

export const [INVALID_ARGUMENT, PERMISSION_DENIED, OUT_OF_RANGE, UNIMPLEMENTED, UNAVAILABLE] = [3, 7, 11, 12, 14];
/** A node itself gives up waiting for freshness after five seconds. */
const SILENCE = 12_000;
const LEAST_LIFE = 1000;

/** A node's error, with its gRPC code. */
export class NodeError extends Error {
  constructor(readonly code: number, message: string) {
    super(message);
  }
}

class Session {
  readonly opened = performance.now();
  readonly #calls = new Map<bigint, { resolve: (answer: Buffer) => void; reject: (error: unknown) => void }>();
  #tag = 0n;
  #silence: NodeJS.Timeout | undefined;

  constructor(readonly frames: Frames) {
    this.#receive().catch((error: unknown) => {
      clearTimeout(this.#silence);
      frames.close();
      for (const call of this.#calls.values()) call.reject(error);
    });
  }

  async #receive(): Promise<never> {
    for (;;) {
      const frame = await this.frames.read();
      clearTimeout(this.#silence);
      this.#silence = undefined;
      const head = new Decoder(frame);
      const [tag, code, body] = [head.u64(), head.u32(), frame.subarray(head.position)];
      if (code) this.#calls.get(tag)?.reject(new NodeError(code, body.toString()));
      else this.#calls.get(tag)?.resolve(body);
      this.#calls.delete(tag);
    }
  }

  async call(procedure: string, request: Uint8Array): Promise<Buffer> {
    if (this.frames.socket.destroyed) throw new Error('the connection has ended');
    this.#silence ??= setTimeout(() => this.frames.close('it has stopped answering'), SILENCE);
    this.frames.write(concat(u64(++this.#tag), text(procedure), request));
    return new Promise((resolve, reject) => this.#calls.set(this.#tag, { resolve, reject }));
  }
}

export class Node {
  #session: Session | undefined;
  #dialling: Promise<Session> | undefined;

  constructor(readonly target: Target, private readonly dialer: Dialer, readonly trust: Trust, private readonly key: BranchKey) {}

  async #connect(): Promise<Session> {
    if (this.#session && !this.#session.frames.socket.destroyed) return this.#session;
    this.#dialling ??= this.dialer
      .dial(this.target, 'tally-read/1')
      .then((frames) => (this.#session = new Session(frames)))
      .finally(() => (this.#dialling = undefined));
    return this.#dialling;
  }

  async call<I extends DescMessage, O extends DescMessage>(method: DescMethodUnary<I, O>, fields: MessageInitShape<I>): Promise<MessageShape<O>> {
    const [session, request] = [await this.#connect(), toBinary(method.input, create(method.input, fields))];
    if (this.target.branch && !session.frames.certificate.equals(this.dialer.credentials.certificate)) {
      await this.key.check(session.frames.certificate).catch((error: unknown) => {
        this.tryAnotherConnection(); // The branch may have a newer key.
        throw error;
      });
    }
    return fromBinary(method.output, await session.call(`/${method.parent.typeName}/${method.name}`, request));
  }

  /** Behind a balancer, the next may reach a better node. A young one stays, or an outage would be a storm of handshakes. */
  tryAnotherConnection(): void {
    if (this.#session && performance.now() - this.#session.opened > LEAST_LIFE) this.#session.frames.close();
  }

  async learnHandovers(): Promise<void> {
    for (let afterEpoch = -1n; afterEpoch < this.trust.membership.epoch; ) {
      afterEpoch = this.trust.membership.epoch;
      for (const handover of (await this.call(LogService.method.getHandovers, { afterEpoch })).handovers) this.trust.advance(handover);
    }
  }

  async #reach(epoch: bigint): Promise<void> {
    if (epoch > this.trust.membership.epoch) await this.learnHandovers();
    // Behind a balancer, another node may have answered.
    if (epoch > this.trust.membership.epoch) throw new Error('it is behind a change of membership');
  }

  /** Parses a certificate of this node's, and learns the membership that signed it. It is not checked yet. */
  async certificate(note: string): Promise<Certificate> {
    const certificate = parseNote(note);
    await this.#reach(certificate.tail.epoch);
    return certificate;
  }

  /** Checks the state hash and the attestation of an answer. Either may be left out. */
  async state(proof: StateProof | undefined, attestation = EMPTY): Promise<State> {
    if (proof) await this.certificate(proof.certificate);
    const hashed = proof && State.hashed(this.trust, proof);
    if (attestation.length) {
      await this.#reach(new Decoder(attestation, 1).u64());
      return State.attested(this.trust, attestation, hashed);
    }
    if (!hashed) throw new Error('it has no state that two voters agree on yet');
    return hashed;
  }
}
