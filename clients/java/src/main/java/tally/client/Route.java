package tally.client;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What the router knows of one connection to a voter. Times are those of {@link System#nanoTime}, and the router's lock guards them. */
final class Route {
  final Target target;
  final Runnable wakeWriter;
  final Runnable hangUp;
  /** The unanswered commands, by their numbers in the stream. Some may have moved to another voter since. */
  final Map<Long, Call> flights = new HashMap<>();
  /** Those that rely on this voter, oldest first. */
  final Set<Call> relying = new LinkedHashSet<>();
  long nextSequence;
  long credit;
  long roundTrip = Long.MAX_VALUE / 2;
  boolean pingDue = true;
  boolean pongDue;
  long pinged;
  long heard;
  long answered;
  long pausedUntil;
  long avoidedUntil;

  Route(Target target, Runnable wakeWriter, Runnable hangUp) {
    this.target = target;
    this.wakeWriter = wakeWriter;
    this.hangUp = hangUp;
    pinged = System.nanoTime();
    heard = pinged;
    answered = pinged;
    pausedUntil = pinged;
    avoidedUntil = pinged;
  }

  boolean hasRoom(long now) {
    return flights.size() < credit && now - pausedUntil >= 0;
  }
}
