"""Decides which voter gets each payment, and ends each exactly once. It does no I/O and checks no proof.

Payments go to the nearest voter that gives credit. They move to another when that one closes, refuses or sits on them.
"""

from collections.abc import Callable, Sequence
from time import monotonic

from ._budget import Budget
from ._call import Call, Queue
from ._dialer import Target
from ._errors import TallyError
from ._receipt import SavedEntry, conclude
from .v1 import submit_pb2 as submit

_MAX_PENDING, _MAX_PENDING_BYTES, _BATCH_BYTES = 65_536, 64 << 20, 128 << 10
_PING_INTERVAL, _DEAD_AFTER, _AVOID_FOR, _PAUSE, _CLEARLY_NEARER = 1, 3, 5, 0.02, 0.002
_MIN_PATIENCE, _MAX_PATIENCE, _CONFIRMATION_PATIENCE = 0.1, 2, 0.2


def _oldest(queue: Queue) -> float:
    return next(iter(queue.values()))


class Route:
    """What the router knows of one connection to a voter."""

    def __init__(self, target: Target, wake_writer: Callable[[], None], hang_up: Callable[[], None]) -> None:
        self.target, self.wake_writer, self.hang_up = target, wake_writer, hang_up
        self.flights: dict[int, Call] = {}  # unanswered, by their numbers in the stream; some may have moved to another voter since
        self.relying = Queue()  # those that rely on this voter
        self.next_sequence = self.credit = 0
        self.round_trip = float(_DEAD_AFTER)
        self.ping_due, self.pong_due = True, False
        self.pinged = self.heard = self.answered = self.paused_until = self.avoided_until = monotonic()

    def has_room(self, now: float) -> bool:
        return len(self.flights) < self.credit and now >= self.paused_until


class Router:
    def __init__(self, timeout: float) -> None:
        self.problems: dict[str, str] = {}  # by address
        self.saved_at: dict[int, Call] = {}  # the calls that wait for a confirmation, by index. A second call of one id reads its result.
        self._timeout = timeout
        self._routes: list[Route] = []
        self._pending, self._unsent, self._to_resend, self._unconfirmed = Queue(), Queue(), Queue(), Queue()
        self._pending_bytes, self._budget = 0, Budget()
        self._usual_wait, self._patience = 0.0, _MIN_PATIENCE
        self._confirmed_at, self._confirmed_index = 0.0, 0
        self._home: Route | None = None

    def add(self, call: Call) -> None:
        if len(self._pending) >= _MAX_PENDING or self._pending_bytes >= _MAX_PENDING_BYTES:
            raise call.failure("too many payments are waiting")
        now = self._pending[call] = monotonic()
        self._pending_bytes += call.size
        call.move_to(self._unsent, now)
        if len(self._unsent) == 1:
            self._wake(now)

    def _end(self, call: Call) -> bool:
        """Returns whether the caller still waits."""
        if self._pending.pop(call, None) is None:
            return False
        call.move_to(None)
        self._pending_bytes -= call.size
        if call.saved and self.saved_at.get(call.saved.position) is call:
            del self.saved_at[call.saved.position]
        return not call.future.done()

    def _fail(self, call: Call, why: str) -> None:
        if self._end(call):
            call.future.set_exception(call.failure(why))

    def confirm(self, call: Call, result: bytes) -> None:
        """Ends a call with a result that two voters have signed."""
        if call.saved and self._end(call):
            try:
                call.future.set_result(conclude(call.saved, result))
            except TallyError as error:
                call.future.set_exception(error)

    def is_stranded(self) -> bool:
        return self._home is None and bool(self._pending)

    def connected(self, route: Route) -> None:
        self._routes.append(route)
        self.problems.pop(route.target.address, None)
        route.wake_writer()

    def disconnected(self, route: Route) -> None:
        self._routes.remove(route)
        self._leave(route, monotonic())
        self._choose(monotonic())

    def take(self, route: Route) -> submit.SubmitStreamRequest | None:
        """Returns what to write to a voter now."""
        now, ping, size, commands = monotonic(), route.ping_due, 0, []
        if ping:
            route.ping_due, route.pong_due, route.pinged = False, True, now
        while route is self._home and route.has_room(now) and (waiting := self._waiting()) and size < _BATCH_BYTES:
            call = next(iter(waiting))
            if waiting is self._to_resend:
                if not self._budget.take(call.size, len(self._pending), self._pending_bytes, now):
                    break
                call.copied = True
            if not route.relying:
                route.answered = now
            call.sent = True
            call.move_to(route.relying, now)
            route.flights[route.next_sequence] = call
            route.next_sequence += 1
            commands.append(call.message)
            size += call.size
        return submit.SubmitStreamRequest(ping=ping, commands=commands) if ping or commands else None

    def receive(self, route: Route, response: submit.SubmitStreamResponse, calls: Sequence[Call], receipts: dict[Call, SavedEntry]) -> None:
        """Takes a response, with the call of each outcome and the receipts that have been checked."""
        now = route.heard = monotonic()
        if response.HasField("credit"):
            route.credit = response.credit
        if response.pong and route.pong_due:
            took, route.pong_due = now - route.pinged, False
            route.round_trip = min(took, route.round_trip + (took - route.round_trip) / 16)  # A late pong says little of the distance.
        if response.receiving or calls:
            route.answered = now
        if response.confirmations:
            self._confirmed_at, self._confirmed_index = now, response.confirmations[0].index
        for call, outcome in zip(calls, response.outcomes, strict=True):
            if call in receipts and call.place is not None and call.saved is None:
                self._usual_wait += (now - call.place[call] - self._usual_wait) / 8
                call.saved, call.result = receipts[call], outcome.result
                call.move_to(self._unconfirmed, now)
                self.saved_at.setdefault(call.saved.position, call)
                self._budget.earn(call.size, now)
                if call.copied:
                    self._budget.won(call.size, len(self._pending), self._pending_bytes)
            elif call in receipts and call.saved:
                self._budget.needless(call.size)
            elif call.place is route.relying:
                self._refused(route, call, outcome, now)
        if receipts:
            self._patience = min(_MAX_PATIENCE, max(_MIN_PATIENCE, 3 * self._usual_wait))
        if route.credit == 0 and route.relying:
            self._leave(route, now)
        self._choose(now)

    def _refused(self, route: Route, call: Call, outcome: submit.Outcome, now: float) -> None:
        if outcome.refusal == submit.REFUSAL_UNKNOWN and call.note_refuser(route.target.voter):
            return self._fail(call, f"{outcome.detail}; if it was sent just now, check this host's clock")
        if outcome.refusal in (submit.REFUSAL_CLASH, submit.REFUSAL_INVALID):
            return self._fail(call, outcome.detail)
        if outcome.refusal in (submit.REFUSAL_FULL, submit.REFUSAL_WINDOW_FULL, submit.REFUSAL_CHECKSUM):
            call.move_to(self._to_resend, now)
        else:  # It is unavailable, does not take the id, or has given a receipt of a retired membership.
            self._leave(route, now)
        self.problems[route.target.address], route.paused_until = outcome.detail, now + _PAUSE

    def _leave(self, route: Route, now: float) -> None:
        """Sends a voter's calls elsewhere. If it answers after all, that still counts."""
        route.avoided_until = now + _AVOID_FOR
        for call in list(route.relying):
            call.move_to(self._to_resend, now)

    def _waiting(self) -> Queue:
        return self._to_resend or self._unsent

    def _choose(self, now: float) -> None:
        def rank(route: Route) -> tuple[float, float]:
            return max(now, route.avoided_until), route.round_trip - (_CLEARLY_NEARER if route is self._home else 0)

        self._home = min((route for route in self._routes if route.credit), key=rank, default=None)
        self._wake(now)

    def _wake(self, now: float) -> None:
        if self._home and self._waiting() and self._home.has_room(now):
            self._home.wake_writer()

    def tick(self, seated: Sequence[Target], late: float) -> list[Call]:
        """Acts on the passing of time, and returns the calls whose confirmations are overdue.

        While the event loop is held up, answers lie unread. So voters get as much longer as this tick is late.
        """
        now = monotonic()
        judged = now - 2 * late
        while self._pending and now - _oldest(self._pending) > self._timeout:
            why = "the time is up" if self._home else "no voter takes payments"
            self._fail(next(iter(self._pending)), f"{why} {self.problems}" if self.problems else why)
        for route in self._routes:
            pinging = route.ping_due or route.pong_due
            if route.target not in seated or (pinging and judged - max(route.pinged, route.heard) > _DEAD_AFTER):
                route.hang_up()
            elif not pinging and now - route.pinged > _PING_INTERVAL:
                route.ping_due, route.pinged = True, now
                route.wake_writer()
            if self._stalls(route, judged) and any(other.credit for other in self._routes if other is not route):
                self._leave(route, now)
                self._patience = min(_MAX_PATIENCE, 2 * self._patience)  # If the whole cluster is slow, copies make it worse.
        self._choose(now)
        return self._take_overdue(judged)

    def _take_overdue(self, now: float) -> list[Call]:
        overdue, limit = [], max(_CONFIRMATION_PATIENCE, self._usual_wait)
        while (call := next(iter(self._unconfirmed), None)) and call.saved:
            # While confirmations of earlier entries keep coming, this one is only queued, and reading it would add to the load.
            queued = now - self._confirmed_at < limit and self._confirmed_index < call.saved.position
            if now - self._unconfirmed[call] <= (_MAX_PATIENCE if queued else limit):
                break
            call.move_to(None)
            overdue.append(call)
        return overdue

    def _stalls(self, route: Route, now: float) -> bool:
        if not route.relying:
            blocked = route is self._home and bool(self._waiting()) and len(route.flights) >= route.credit
            return blocked and now - route.answered > self._patience
        return now - route.answered > self._patience + route.round_trip or now - _oldest(route.relying) > _MAX_PATIENCE + self._patience

    def fail_all(self, why: str) -> None:
        for call in list(self._pending):
            self._fail(call, why)
