package tally.client;

/** The nodes' answers failed verification, or the voters' keys have signed two histories. This call has changed nothing. */
public final class UnverifiedException extends TallyException {
  private static final long serialVersionUID = 1L;

  UnverifiedException(String message) {
    super(message);
  }
}
