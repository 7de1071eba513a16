/** Pays, reads balances and follows movements, and verifies every answer. Start at {@link tally.client.Tally}. */
package tally.client;
