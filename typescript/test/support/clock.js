import { onTestFinished, vi } from "vitest";

/** Only `advanceClock` then changes `Date.now()`, so no window ends by itself. Timers stay real. */
export function freezeClock() {
  vi.useFakeTimers({ toFake: ["Date"], now: 1_800_000_000_000 });
}

export function advanceClock(durationMs) {
  vi.setSystemTime(Date.now() + durationMs);
}

/** Returns a function that moves `performance.now()` ahead. With `isFrozen`, nothing else moves it. */
export function mockMonotonicClock(isFrozen = false) {
  const readTime = performance.now.bind(performance);
  const frozenAt = readTime();
  let offsetMs = 0;
  const clock = vi
    .spyOn(performance, "now")
    .mockImplementation(() => (isFrozen ? frozenAt : readTime()) + offsetMs);
  onTestFinished(() => clock.mockRestore());
  return (durationMs) => {
    offsetMs += durationMs;
  };
}
