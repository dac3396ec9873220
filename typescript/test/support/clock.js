import { vi } from "vitest";

/** Only `advanceClock` then changes `Date.now()`, so no window ends by itself. Timers stay real. */
export function freezeClock() {
  vi.useFakeTimers({ toFake: ["Date"], now: 1_800_000_000_000 });
}

export function advanceClock(durationMs) {
  vi.setSystemTime(Date.now() + durationMs);
}
