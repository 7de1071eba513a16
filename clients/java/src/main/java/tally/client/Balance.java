package tally.client;

/**
 * An account as two voters have agreed that it stood.
 *
 * @param held the part of the balance that holds have reserved
 * @param credit how far the rest may go negative
 * @param lastIndex the newest entry that touched the account
 * @param verifiedIndex the balance reflects exactly the entries below this index
 * @param branch the address of the owner's own branch, if this is its word and no proof was checked here; otherwise empty
 */
public record Balance(long account, String owner, String asset, long balance, long held, long credit,
    boolean issuing, boolean frozen, boolean closed, long lastIndex, long verifiedIndex, String branch) {}
