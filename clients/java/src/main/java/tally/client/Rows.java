package tally.client;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import tally.v1.Proof.RowProof;
import tally.verify.Decoder;
import tally.verify.ProofException;
import tally.verify.State;

/** Reads the ledger's proved rows, as spec/ledger-formats.md lays them out. */
final class Rows {
  /** The hash over all that has happened to one owner's accounts. */
  record Owner(String name, ByteString chain) {}

  private Rows() {}

  /** Returns an account, or nothing if it is proved not to be open. */
  static Optional<Balance> account(long number, List<RowProof> proofs, State state) throws ProofException {
    require(!proofs.isEmpty(), "nothing proves the account or its absence");
    for (RowProof proof : proofs) {
      state.checkRow(proof);
    }
    RowProof first = proofs.get(0);
    if (!first.getTable().equals("accounts")) {
      require(showsAbsent(first, number), "the proof of absence is not about this account");
      return Optional.empty();
    }
    Decoder row = used(first);
    require(row.u64() == number, "the row is another account's");
    long last = row.u64();
    long balance = row.u64();
    RowProof terms = find(proofs, "terms", row.u32());
    long extrasSlot = row.u32();
    Decoder extras = extrasSlot == 0 ? new Decoder(ByteString.copyFrom(new byte[17])) : used(find(proofs, "extras", extrasSlot)).skip(16);
    long held = extras.u64();
    long credit = extras.u64();
    int status = extras.u8();
    return Optional.of(new Balance(number, shortText(used(terms).skip(32)), shortText(used(terms).skip(17)), balance, held, credit,
        used(terms).skip(16).u8() == 1, status == 1, status == 2, last, state.size(), ""));
  }

  static Owner owner(RowProof proof, State state) throws ProofException {
    require(proof.getTable().equals("owners"), "an owner's row is of another table");
    state.checkRow(proof);
    Decoder row = used(proof).skip(24);
    ByteString chain = row.raw(32);
    return new Owner(shortText(row), chain);
  }

  /** A free slot is all zeros, and would otherwise pass for account 0. */
  private static Decoder used(RowProof proof) throws ProofException {
    require(!proof.getRow().equals(ByteString.copyFrom(new byte[proof.getRow().size()])), "a row is free");
    return new Decoder(proof.getRow());
  }

  /** A slot in a row counts from 1. */
  private static RowProof find(List<RowProof> proofs, String table, long slot) throws ProofException {
    return proofs.stream().filter(proof -> proof.getTable().equals(table) && proof.getSlot() == slot - 1).findFirst()
        .orElseThrow(() -> new ProofException("nothing proves the account's row of " + table));
  }

  private static String shortText(Decoder row) throws ProofException {
    return row.raw(row.u8()).toStringUtf8();
  }

  private static boolean showsAbsent(RowProof proof, long number) throws ProofException {
    Decoder row = used(proof);
    if (Long.compareUnsigned(number, row.u64()) < 0 || Long.compareUnsigned(number, row.skip(8).u64()) > 0) {
      return false;
    }
    int count = row.u8();
    if (!proof.getTable().equals("numbers")) {
      return proof.getTable().equals("gaps") && count == 1;
    }
    Decoder numbers = used(proof).skip(32);
    Decoder slots = used(proof).skip(32 + 40 * 8);
    for (int i = 0; i < count; i++) {
      long listed = numbers.u64();
      boolean endsRun = slots.u32() >>> 31 == 1;
      if (Long.compareUnsigned(listed, number) >= 0) {
        return listed != number && !endsRun;
      }
    }
    return true;
  }
}
