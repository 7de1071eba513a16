// Limits what is sent a second time, since copies that an overload brings about would keep it going.
// The budget holds enough to send everything again once, as a failover does. A copy that brings the receipt pays for two more.
// One that is refused, or proves needless, is paid off by ten receipts.

const [OVERHEAD, LARGE, START, LEAST] = [1 << 10, 64 << 10, 2 << 20, 32 << 10];
const [SPAN, TRICKLE_PAUSE, TRICKLE_BYTES_PER_MS] = [500, 200, 1 << 10];

export class Budget {
  #spent = 0;
  #answered = 0;
  #at = performance.now();
  #nextTrickle = 0;

  #advance(now: number): void {
    const passed = now - this.#at;
    this.#at = now;
    this.#answered /= 1 + passed / SPAN;
    this.#spent = Math.max(0, this.#spent - (LEAST * passed) / 1000);
  }

  #limit(calls: number, total: number): number {
    return Math.max(this.#answered, Math.min(2 * Math.min(total + calls * OVERHEAD, calls * LARGE), START), LEAST);
  }

  /** Pays for a copy while so many calls of so many bytes wait. Once it is spent, single copies still trickle out. */
  take(size: number, calls: number, total: number, now: number): boolean {
    this.#advance(now);
    if (this.#spent < this.#limit(calls, total)) this.#spent += size + OVERHEAD;
    else if (now < this.#nextTrickle) return false;
    this.#nextTrickle = now + Math.max(TRICKLE_PAUSE, size / TRICKLE_BYTES_PER_MS);
    return true;
  }

  /** Notes a call's first receipt. */
  earn(size: number, now: number): void {
    this.#advance(now);
    this.#answered += size + OVERHEAD;
    this.#spent = Math.max(0, this.#spent - (size + OVERHEAD) / 10);
  }

  /** Notes that it took a copy to get that receipt. */
  won(size: number, calls: number, total: number): void {
    this.#spent = Math.max(0, Math.min(this.#spent, this.#limit(calls - 1, total - size)) - 2 * (size + OVERHEAD));
  }

  /** Takes that back, since another copy has been saved too. */
  needless(size: number): void {
    this.#spent += 2 * (size + OVERHEAD);
  }
}
