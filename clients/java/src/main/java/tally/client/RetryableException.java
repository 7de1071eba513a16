package tally.client;

/** This call has changed nothing: the payment was never sent, or no node could answer the read. Try again after a pause. */
public final class RetryableException extends TallyException {
  private static final long serialVersionUID = 1L;

  RetryableException(String message) {
    super(message);
  }
}
