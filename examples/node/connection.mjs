// Calls a cluster's nodes as JSON over HTTPS, as the user in a folder.
import { X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { request } from 'node:https';
import { resolve } from 'node:path';
import { json } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { Trust, base64 } from './tally.mjs';

export class Connection {
  /** @type {import('node:tls').SecureContextOptions} */
  #tls;
  #nodes;

  // With no addresses, it asks the voters of the genesis file.
  constructor(folder, addresses) {
    const read = (name) => new TextDecoder().decode(readFileSync(resolve(folder, name)));
    const credential = read('credential.pem');
    this.name = new X509Certificate(credential).toLegacyObject().subject.CN;
    this.trust = new Trust(JSON.parse(read('genesis.json')));
    this.#tls = { ca: read('ca.pem'), cert: credential, key: credential, minVersion: 'TLSv1.3' };
    this.#nodes = addresses.length ? addresses : this.trust.membership.seats.map((seat) => seat.address);
  }

  async #post(method, message) {
    const options = { ...this.#tls, method: 'POST', headers: { 'Content-Type': 'application/json' }, signal: AbortSignal.timeout(10_000) };
    const response = await new Promise((answered, failed) =>
      request(`https://${this.#nodes[0]}/tally.v1.${method}`, options, answered).on('error', failed).end(JSON.stringify(message)));
    /** @type {Record<string, any>} */
    const answer = await json(response);
    if (response.statusCode === 200) return answer;
    throw Object.assign(new Error(answer.message), { final: !['unavailable', 'resource_exhausted'].includes(answer.code) });
  }

  // A resent command keeps its id, so it is in the log at most once.
  async call(method, message) {
    for (let attempt = 1; ; attempt++) {
      try {
        return await this.#post(method, message);
      } catch (error) {
        if (error.final || attempt === 12) throw error;
        this.#nodes.push(this.#nodes.shift());
        await sleep(100 * attempt);
      }
    }
  }

  // reach follows the changes of membership up to a certificate's.
  async reach({ epoch }) {
    while (this.trust.epoch < epoch) {
      const { handovers } = await this.call('LogService/GetHandovers', { afterEpoch: `${this.trust.epoch}` });
      if (!handovers) throw new Error(`the node has no handover to epoch ${epoch}`);
      for (const handover of handovers) if (this.trust.epoch < epoch) this.trust.follow(base64(handover));
    }
  }
}
