package tally.client;

import java.util.Optional;

/** The cluster has said no, and this call has moved no money. Sending the same again will not help until the cause is gone. */
public final class RefusedException extends TallyException {
  private static final long serialVersionUID = 1L;

  private final String code;
  private final transient Receipt receipt;

  RefusedException(String code, String detail) {
    this(code, detail, null);
  }

  RefusedException(String code, String detail, Receipt receipt) {
    super(code + ": " + detail);
    this.code = code;
    this.receipt = receipt;
  }

  /** A code of docs/ledger.md, such as {@code overdraft}, {@code no_account} or {@code denied}. */
  public String code() {
    return code;
  }

  /** A payment that the ledger refused is in the log too, and has a receipt. To try it again, give its index to {@link Payment#withAfter}. */
  public Optional<Receipt> receipt() {
    return Optional.ofNullable(receipt);
  }
}
