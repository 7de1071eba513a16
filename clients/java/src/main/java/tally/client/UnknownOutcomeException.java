package tally.client;

import java.util.UUID;

/** The payment may or may not be booked. Send it again unchanged, with this exception's {@link #id}, so that both tries have one outcome. */
public final class UnknownOutcomeException extends TallyException {
  private static final long serialVersionUID = 1L;

  private final UUID id;

  UnknownOutcomeException(String message, UUID id) {
    super(message);
    this.id = id;
  }

  /**
   * What to give {@link Tally#pay(Payment, UUID)}.
   * It is null once no voter takes it. The reference alone then keeps the payment from being booked twice.
   */
  public UUID id() {
    return id;
  }
}
