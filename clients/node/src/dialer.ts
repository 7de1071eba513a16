// Opens authenticated connections to the nodes of one cluster.
import { once } from 'node:events';
import type { Socket } from 'node:net';
import { connect } from 'node:tls';
import { SocksClient } from 'socks';
import { Credentials } from './credentials.js';
import { messageOf } from './errors.js';
import { Frames } from './frames.js';
import { LoggedKeys } from './logged-keys.js';
import type { Settings } from './settings.js';
import type { Trust } from './verify/trust.js';
import { concat, sized, u8, utf8 } from './verify/wire.js';

const [LEAST_PATIENCE, TIMEOUT] = [1000, 6000];
const MAX_HEAD = 8192;
const [HTTP, JOIN] = ['http/1.1', 'tally-join/1'];

/** Where a call goes. With no voter's name, any node of the cluster may answer there. */
export interface Target {
  readonly address: string;
  readonly voter?: string;
  /** The owner's own branch answers there. */
  readonly branch?: boolean;
}

export const nameOf = ({ address, voter, branch }: Target): string => (voter || branch ? `${voter ?? 'the branch'} at ${address}` : address);

function split(address: string): { host: string; port: number } {
  const colon = address.lastIndexOf(':');
  return { host: address.slice(0, colon).replace(/[[\]]/g, ''), port: Number(address.slice(colon + 1)) };
}

async function through(url: URL, address: string, timeout: number): Promise<Socket> {
  const proxy = { type: 5 as const, ...split(url.host), userId: decodeURIComponent(url.username), password: decodeURIComponent(url.password) };
  return (await SocksClient.createConnection({ proxy, command: 'connect', destination: split(address), timeout })).socket;
}

export class Dialer {
  readonly credentials: Credentials;
  readonly keys: LoggedKeys;
  closed = false;
  readonly #open = new Set<Frames>();
  readonly #toNodes = new WeakSet<Frames>();
  readonly #patience = new Map<string, number>();

  constructor(readonly settings: Settings, trust: Trust, addresses: () => string[]) {
    this.credentials = new Credentials(settings);
    this.keys = new LoggedKeys(trust, this.credentials, addresses, (address, request) => this.#exchange(address, request), () => this.#dropDistrusted());
  }

  /** Makes one call of tally-join/1, on which nobody is authenticated. */
  async #exchange(address: string, request: Uint8Array): Promise<Buffer> {
    const frames = await this.#authenticate({ address }, JOIN, TIMEOUT);
    const timer = setTimeout(() => frames.close('it does not answer'), TIMEOUT);
    try {
      frames.write(request);
      return await frames.read();
    } finally {
      clearTimeout(timer);
      frames.close();
    }
  }

  #dropDistrusted(): void {
    for (const frames of this.#open) {
      try {
        if (this.#toNodes.has(frames)) this.keys.check(frames.certificate);
      } catch (error) {
        frames.close(messageOf(error));
      }
    }
  }

  /** Gives a connection to a node only while neither the folder nor the log speaks against its key. */
  async dial(target: Target, protocol: string): Promise<Frames> {
    if (target.branch) return this.#reach(target, protocol);
    await this.keys.awaitNews();
    const frames = await this.#reach(target, protocol);
    try {
      this.#toNodes.add(frames);
      await this.keys.demandListed(frames.certificate, target.address);
      this.keys.check(frames.certificate);
      return frames;
    } catch (error) {
      frames.close();
      throw error;
    }
  }

  /** A balancer may have chosen a node that hangs, so any address but a voter's gets only twice as long as its last dial took. */
  async #reach(target: Target, protocol: string): Promise<Frames> {
    const began = performance.now();
    try {
      return await this.#authenticate(target, protocol, target.voter ? TIMEOUT : (this.#patience.get(nameOf(target)) ?? LEAST_PATIENCE));
    } finally {
      this.#patience.set(nameOf(target), Math.min(Math.max(2 * (performance.now() - began), LEAST_PATIENCE), TIMEOUT));
    }
  }

  async #authenticate({ address, voter, branch }: Target, protocol: string, patience: number): Promise<Frames> {
    const way = this.settings.proxy ? { socket: await through(new URL(this.settings.proxy), address, patience) } : split(address);
    // A branch's handshake still proves its key, which BranchKey then judges. The answers of tally-join/1 prove themselves.
    const judged = !branch && protocol !== JOIN;
    const checks = { rejectUnauthorized: judged, checkServerIdentity: () => undefined };
    const socket = connect({ ...way, ...checks, secureContext: this.credentials.context(), ALPNProtocols: [protocol] });
    const frames = new Frames(socket.setNoDelay());
    this.#open.add(frames);
    // Whoever reads gets the error too.
    for (const event of ['error', 'close']) socket.on(event, () => this.#open.delete(frames));
    const timer = setTimeout(() => frames.close('it does not answer'), patience);
    try {
      if (this.closed) throw new Error('the client is closed');
      await once(socket, 'secureConnect');
      const certificate = socket.getPeerX509Certificate()!;
      frames.certificate = certificate.raw;
      const peer = judged ? this.credentials.judge(certificate) : undefined;
      if (peer && voter && !(peer.name === voter && peer.roles.includes('voter'))) throw new Error(`${peer.name} answers there, and not that voter`);
      if (protocol !== HTTP && protocol !== JOIN) await this.#greet(frames);
      return frames;
    } catch (error) {
      if (judged && socket.authorizationError) this.keys.hurry();
      frames.close();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Names the cluster. The node answers with the reason why it refuses, or with none. */
  async #greet(frames: Frames): Promise<void> {
    const { cluster } = this.settings.genesis;
    frames.socket.write(concat(u8(0, cluster.length), utf8(cluster)));
    const length = await frames.take(2).catch((cause: unknown) => {
      throw new Error(`it did not accept the connection; this credential may be revoked or expired: ${messageOf(cause)}`, { cause });
    });
    const reason = await frames.take(length.readUInt16BE());
    if (reason.length) throw new Error(`it refuses: ${reason.toString()}`);
  }

  /** Starts a call whose answer is a stream, in the Connect protocol. Under HTTP/1.0 its frames follow the head as they are. */
  async stream(target: Target, method: string, request: Uint8Array): Promise<Frames> {
    const [frames, body] = [await this.dial(target, HTTP), concat(u8(0), sized(request))];
    const headers = `Content-Type: application/connect+proto\r\nContent-Length: ${body.length}\r\nTally-Cluster: ${this.settings.genesis.cluster}\r\n`;
    frames.socket.write(concat(utf8(`POST /tally.v1.${method} HTTP/1.0\r\n${headers}\r\n`), body));
    frames.silence = TIMEOUT;
    let head = '';
    while (!head.endsWith('\r\n\r\n') && head.length < MAX_HEAD) head += (await frames.take(1)).toString();
    if (head.startsWith('HTTP/1.0 200 ')) return frames;
    frames.close();
    throw new Error(`it answers ${head.split('\r')[0]}`);
  }

  close(): void {
    this.closed = true;
    for (const frames of this.#open) frames.close();
  }
}
