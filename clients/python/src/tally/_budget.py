"""Limits what is sent a second time, since copies that an overload brings about would keep it going.

The budget holds enough to send everything again once, as a failover does. A copy that brings the receipt pays for two more.
One that is refused, or proves needless, is paid off by ten receipts.
"""

from time import monotonic

_OVERHEAD, _LARGE, _START, _LEAST = 1 << 10, 64 << 10, 2 << 20, 32 << 10
_SPAN, _TRICKLE_PAUSE, _TRICKLE_RATE = 0.5, 0.2, 1 << 20


class Budget:
    def __init__(self) -> None:
        self._spent = self._answered = 0.0
        self._at = self._next_trickle = monotonic()

    def _advance(self, now: float) -> None:
        passed, self._at = now - self._at, now
        self._answered /= 1 + passed / _SPAN
        self._spent = max(0, self._spent - _LEAST * passed)

    def _limit(self, calls: int, total: int) -> float:
        return max(self._answered, min(2 * min(total + calls * _OVERHEAD, calls * _LARGE), _START), _LEAST)

    def take(self, size: int, calls: int, total: int, now: float) -> bool:
        """Pays for a copy while so many calls of so many bytes wait. Once it is spent, single copies still trickle out."""
        self._advance(now)
        if self._spent < self._limit(calls, total):
            self._spent += size + _OVERHEAD
        elif now < self._next_trickle:
            return False
        self._next_trickle = now + max(_TRICKLE_PAUSE, size / _TRICKLE_RATE)
        return True

    def earn(self, size: int, now: float) -> None:
        """Notes a call's first receipt."""
        self._advance(now)
        self._answered += size + _OVERHEAD
        self._spent = max(0, self._spent - (size + _OVERHEAD) / 10)

    def won(self, size: int, calls: int, total: int) -> None:
        """Notes that it took a copy to get that receipt."""
        self._spent = max(0, min(self._spent, self._limit(calls - 1, total - size)) - 2 * (size + _OVERHEAD))

    def needless(self, size: int) -> None:
        """Takes that back, since another copy has been saved too."""
        self._spent += 2 * (size + _OVERHEAD)
