package tally.client;

import java.util.List;

/**
 * What one entry did to the accounts that are followed.
 *
 * @param movements in the order of their accounts
 * @param cursor where to resume after this entry; store it in the transaction that stores the movements
 */
public record Posting(long index, List<Movement> movements, String cursor) {
  public Posting {
    movements = List.copyOf(movements);
  }
}
