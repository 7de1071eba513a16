import { create, fromBinary, toBinary } from '@bufbuild/protobuf';
import type { Call } from './call.js';
import type { Frames } from './frames.js';
import type { SavedEntry } from './receipt.js';
import { Route, type Router } from './router.js';
import { SubmitStreamRequestSchema, type SubmitStreamResponse, SubmitStreamResponseSchema } from './tally/v1/submit_pb.js';
import { decodeCertificate } from './verify/certificate.js';
import { resultLeaf } from './verify/leaves.js';
import { Neighbours, checkInclusion, checkJoint } from './verify/merkle.js';
import { State } from './verify/state.js';
import type { Trust } from './verify/trust.js';
import { EMPTY, RetiredError, demand } from './verify/wire.js';

/** One connection of tally-submit/1. It writes what the router gives it, and gives the router only what it has verified. */
export class VoterStream {
  readonly #route: Route;
  /** The last one received. A voter does not repeat it. */
  #certificate = EMPTY;

  constructor(voter: string, private readonly frames: Frames, private readonly router: Router, private readonly trust: Trust, private readonly submitter: string) {
    // All payments of one turn of the event loop share a request.
    this.#route = new Route(voter, () => setImmediate(() => this.#write()), () => frames.close('it is silent, or has lost its seat'));
  }

  /** Runs until the connection fails, or the voter sends something false. */
  async run(): Promise<never> {
    this.router.connected(this.#route);
    try {
      for (;;) this.#receive(fromBinary(SubmitStreamResponseSchema, await this.frames.read()));
    } finally {
      this.frames.close();
      this.router.disconnected(this.#route);
    }
  }

  #write(): void {
    for (let fields; (fields = this.router.take(this.#route)); ) {
      const request = create(SubmitStreamRequestSchema, { ...fields, epoch: this.trust.membership.epoch, jointProofs: true });
      this.frames.write(toBinary(SubmitStreamRequestSchema, request));
    }
  }

  #receive(response: SubmitStreamResponse): void {
    for (const handover of response.handovers) this.trust.advance(handover);
    if (response.certificate.length) this.#certificate = response.certificate;
    const calls = response.outcomes.map(({ sequence }) => {
      const call = this.#route.flights.get(Number(sequence));
      demand(call, 'it answers a command that is not waiting');
      this.#route.flights.delete(Number(sequence));
      return call;
    });
    this.router.receive(this.#route, response, calls, this.#checkReceipts(response, calls));
    if (response.confirmations.length) this.#takeConfirmations(response);
  }

  #checkReceipts({ outcomes, jointProof }: SubmitStreamResponse, calls: Call[]): (SavedEntry | undefined)[] {
    if (outcomes.every(({ refusal }) => refusal)) return [];
    const certificate = decodeCertificate(this.#certificate);
    try {
      this.trust.check(certificate);
    } catch (error) {
      if (error instanceof RetiredError) return []; // An honest receipt can cross a handover. A resend gets one from the new membership.
      throw error;
    }
    const joint: SavedEntry[] = [];
    const receipts = outcomes.map(({ refusal, index, proof }, i) => {
      if (refusal) return undefined;
      const { leaf, message } = calls[i];
      const saved = { trust: this.trust, submitter: this.submitter, command: message, certificate, index, leaf, path: [proof] };
      if (proof.length) checkInclusion(certificate.tail, leaf, index, proof);
      else joint.push(saved);
      return saved;
    });
    if (joint.length) checkJoint(certificate.tail, joint, jointProof);
    return receipts;
  }

  #takeConfirmations({ attestation, confirmations }: SubmitStreamResponse): void {
    try {
      const results = new Neighbours(State.attested(this.trust, attestation).results);
      for (const confirmation of confirmations) {
        const call = this.router.savedAt.get(confirmation.index);
        if (!call) continue;
        results.check(resultLeaf(call.result, confirmation), confirmation.index, confirmation.path);
        this.router.confirm(call, call.result);
      }
    } catch (error) {
      // A voter whose state has gone wrong still orders commands soundly. These results are read elsewhere once they are overdue.
      this.router.problems.set(this.#route.voter, error);
    }
  }
}
