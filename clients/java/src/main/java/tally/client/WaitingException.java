package tally.client;

/** The command has moved nothing yet, and is booked if its approver approves it. To learn its outcome, send it again unchanged. */
public final class WaitingException extends TallyException {
  private static final long serialVersionUID = 1L;

  private final long entry;

  WaitingException(long entry) {
    super("the command waits for its approver in entry " + entry);
    this.entry = entry;
  }

  /** Where it began to wait. */
  public long entry() {
    return entry;
  }
}
