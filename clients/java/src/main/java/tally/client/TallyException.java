package tally.client;

/** A call has failed. The subclass says what to do next. */
public abstract class TallyException extends Exception {
  private static final long serialVersionUID = 1L;

  TallyException(String message) {
    super(message);
  }
}
