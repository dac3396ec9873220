/** When reads leave an endpoint that answers, but not fast enough. */

import { expect, onTestFinished, test, vi } from "vitest";
import { SaturationMonitor } from "../../dist/transport/saturation.js";

const REQUEST_TIMEOUT_MS = 2000;

/** The endpoint gives `answerCount` answers per sample. Returns the index in `backlogLengths` at which it is left, or -1. */
async function findMoveIndex(answerCount, backlogLengths) {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  const [endpoint, backlog] = [{ answerCount: 0, answeredAt: Infinity }, {}];
  const window = { hasBacklog: true, measureBacklog: () => backlog, revokePermits() {} };
  const monitor = new SaturationMonitor(window, [endpoint, {}], REQUEST_TIMEOUT_MS);
  monitor.openReads.add({ endpoint });
  monitor.startIfBacklogged();
  for (const [index, length] of backlogLengths.entries()) {
    endpoint.answerCount += answerCount;
    Object.assign(backlog, { length, waitMs: (index + 0.5) * REQUEST_TIMEOUT_MS });
    await vi.advanceTimersToNextTimerAsync();
    if (!monitor.hasCapacity(endpoint)) return index;
  }
  return -1;
}

test.each([
  ["is left at once with a backlog of over half the deadline", 100, [600, 500], 1],
  ["is left after three intervals in which its backlog grows", 400, [50, 150, 250, 350], 3],
  ["stays while the backlog of a pause drains late", 1000, [1200, 1250, 1100, 850, 600, 350, 100], -1],
])("an endpoint %s", async (_, answerCount, backlogLengths, expectedIndex) => {
  expect(await findMoveIndex(answerCount, backlogLengths)).toBe(expectedIndex);
});

test.fails("an endpoint is left if its backlog shrinks too slowly for the deadline", async () => {
  expect(await findMoveIndex(400, [1500, 1490, 1480, 1470, 1460, 1450, 1440, 1430])).not.toBe(-1);
});
