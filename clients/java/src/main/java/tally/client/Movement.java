package tally.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * What one entry did to one account.
 *
 * @param balance the account's after the entry, as is {@code held}
 * @param hidden the entry is another owner's legs, or the expiry of holds, and the later fields are empty
 * @param reference the command's own, or empty
 * @param counterparty the account on the other side, if there is just one
 * @param requester the owner whose command this is, if the submitter has only approved it; otherwise empty
 */
public record Movement(long account, long index, Instant time, long change, long balance, long held,
    boolean hidden, String submitter, String reference, OptionalLong counterparty, ByteString attachment, String requester) {
  /** The attachment as text. */
  public String memo() {
    return attachment.toStringUtf8();
  }
}
