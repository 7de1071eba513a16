package tally.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import tally.verify.Merkle;

/** The client's work in the background: learning revocations, finding voters that have moved, and checking that all it sees is one log. */
final class Lookout implements Runnable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Nodes nodes;
  private final Reads reads;
  private final BooleanSupplier stranded;
  private Merkle anchor; // The longest log that a check has passed, or else the first seen.
  private Merkle previous; // The longest at the last check.

  Lookout(Nodes nodes, BooleanSupplier stranded) {
    this.nodes = nodes;
    this.reads = new Reads(nodes.trust);
    this.stranded = stranded;
  }

  @Override
  public void run() {
    while (true) {
      try {
        Thread.sleep(INTERVAL.toMillis());
        nodes.dialer.keys.keepCurrent();
        if (stranded.getAsBoolean() || nodes.lost) {
          findVoters();
        }
        crossCheck();
      } catch (TallyException e) {
        Tally.LOG.log(System.Logger.Level.DEBUG, "a background check will be repeated", e);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  /** A seat's new holder may answer at the old address, so any node will do. A retired one still answers, so only news ends the search. */
  private void findVoters() {
    long known = nodes.trust.membership().epoch();
    List<Target> anybody = nodes.everybody().stream().map(target -> Target.anyAt(target.address())).toList();
    try {
      nodes.ask(anybody, Deadline.after(PATIENCE), node -> {
        node.learnHandovers();
        if (nodes.trust.membership().epoch() == known) {
          throw new IOException("it knows of no other voters");
        }
        return node;
      });
    } catch (TallyException e) {
      Tally.LOG.log(System.Logger.Level.DEBUG, "no other voters are found; whoever still fails asks for another search", e);
    }
    nodes.lost = false;
  }

  private void crossCheck() throws TallyException {
    Merkle longest = nodes.trust.longest().orElse(null);
    Merkle recent = previous;
    previous = longest;
    if (anchor == null) {
      anchor = longest;
    } else if (!anchor.equals(longest)) {
      // The anchor comes last, since a node that has pruned it can still expose a fork in the others.
      List<Merkle> seen = List.of(longest, recent, anchor).stream().distinct().toList();
      anchor = nodes.ask(nodes.readers(), Deadline.after(PATIENCE), node -> {
        for (Merkle log : seen) {
          reads.extension(node, log);
        }
        return longest;
      });
    }
  }
}
