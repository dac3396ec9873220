"""The least latency that the reference network allows, with only the delays of its direct links."""

REGIONS = ["us-east", "us-west", "europe", "asia"]
ROUND_TRIPS_MS = [[3, 64, 92, 148], [64, 3, 142, 98], [92, 142, 3, 226], [148, 98, 226, 3]]
CLIENT_PERCENTAGES = [40, 15, 25, 20]


def compute_latency_limits(regions: list[int]) -> list[float]:
    """Returns ms for each client and proposer. `regions` has an index of REGIONS per validator."""
    quorum = len(regions) * 2 // 3 + 1

    def compute_quorum_times(send_times: list[float]) -> list[float]:
        return [
            sorted(send_times[sender] + row[sender] / 2 for sender in regions)[quorum - 1]
            for row in ROUND_TRIPS_MS
        ]

    latencies = []
    for proposer in regions:
        round_trips = ROUND_TRIPS_MS[proposer]
        commit_times = compute_quorum_times(compute_quorum_times([it / 2 for it in round_trips]))
        for client, percentage in enumerate(CLIENT_PERCENTAGES):
            latencies += [round_trips[client] / 2 + commit_times[client]] * percentage
    return latencies
