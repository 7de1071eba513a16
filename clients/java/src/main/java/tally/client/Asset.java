package tally.client;

import java.util.OptionalInt;

/**
 * What an account holds.
 *
 * @param code empty for the cluster's unnamed asset
 * @param decimals with 2, an amount of 1250 is 12.50; empty until the issuer has defined the asset, and then it never changes
 */
public record Asset(String code, OptionalInt decimals) {}
