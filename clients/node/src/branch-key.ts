const VERDICT_LASTS = 30_000;

/** A branch sends no proofs, so its word counts only while two voters say that its key is a valid one of the reader's owner. */
export class BranchKey {
  #certificate: Buffer | undefined;
  #due = 0;
  #verdict: Promise<boolean | undefined> | undefined;

  constructor(private readonly askVoters: (certificate: Buffer) => Promise<boolean>) {}

  async check(certificate: Buffer): Promise<void> {
    const before = this.#certificate?.equals(certificate) ? this.#verdict : undefined;
    if (!before || performance.now() > this.#due) {
      [this.#certificate, this.#due] = [certificate, performance.now() + VERDICT_LASTS];
      this.#verdict = this.askVoters(certificate).catch(() => before); // While the voters are out of reach, their last verdict stands.
    }
    const valid = await this.#verdict;
    if (valid === undefined) {
      this.#due = 0;
      throw new Error('no two voters are in reach to judge its key; to read from a branch that is cut off, use its credential');
    }
    if (!valid) throw new Error("its key is not a valid one of this credential's owner");
  }
}
