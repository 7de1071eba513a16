package tally.verify;

/** What a node sent is malformed, or its proof does not hold. */
public class ProofException extends Exception {
  private static final long serialVersionUID = 1L;

  public ProofException(String message) {
    super(message);
  }

  /** Fails with a message unless the condition holds. */
  public static void require(boolean condition, String message) throws ProofException {
    if (!condition) {
      throw new ProofException(message);
    }
  }

  /** A retired membership signed it. An honest node sends such a proof while it is behind. */
  public static final class Retired extends ProofException {
    private static final long serialVersionUID = 1L;

    Retired(long epoch) {
      super("the membership of epoch " + epoch + " has retired");
    }
  }
}
