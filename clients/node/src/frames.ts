import type { Duplex } from 'node:stream';
import { sized } from './verify/wire.js';

const MAX_ANSWER = 16 << 20;

/** A connection that carries messages, each behind its length. */
export class Frames {
  /** If it is set, how many milliseconds a read may wait for a byte. */
  silence = 0;
  /** That of the far end, in DER, once the handshake has shown it. */
  certificate: Buffer = Buffer.alloc(0);
  readonly #chunks: AsyncIterator<Buffer, undefined>;
  #unread: Buffer = Buffer.alloc(0);

  constructor(readonly socket: Duplex) {
    this.#chunks = socket[Symbol.asyncIterator]() as AsyncIterator<Buffer, undefined>;
  }

  async take(size: number): Promise<Buffer> {
    const parts = [this.#unread];
    for (let have = this.#unread.length; have < size; have += parts[parts.length - 1].length) {
      const timer = this.silence ? setTimeout(() => this.close('it has stopped answering'), this.silence) : undefined;
      const { value } = await this.#chunks.next().finally(() => clearTimeout(timer));
      if (!value) throw new Error('it has closed the connection');
      parts.push(value);
    }
    const all = parts.length > 1 ? Buffer.concat(parts) : parts[0];
    this.#unread = all.subarray(size);
    return all.subarray(0, size);
  }

  async read(): Promise<Buffer> {
    const size = (await this.take(4)).readUInt32BE();
    if (size > MAX_ANSWER) throw new Error('its answer is over 16 MiB');
    return this.take(size);
  }

  write(frame: Uint8Array): void {
    this.socket.write(sized(frame));
  }

  close(why = 'the client has hung up'): void {
    this.socket.destroy(new Error(why));
  }
}
