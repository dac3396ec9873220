"""The black-box checks blame a node only for what a record shows."""

from dataclasses import replace

from pytest import MonkeyPatch

from block_bodies import SessionEntry, encode_session_entries
from formats import Commit
from history import History
from record import Call, Record
from session_verdicts import check_session_floors
from verdicts import check_durability

SECOND = 10**6
LAST_HEIGHT = 200


def build_history(monkeypatch: MonkeyPatch) -> History:
    """The block at each height has that time in seconds."""
    monkeypatch.setattr("formats.build_committee", lambda _: None)
    history = History(Record(genesis=None))
    for height in range(1, LAST_HEIGHT + 1):
        history.blocks[height] = Commit(height, b"", b"", height * SECOND, 0, b"", b"", b"", b""), []
    return history


def test_successor_of_an_unread_block_is_reported_as_an_incomplete_record(monkeypatch: MonkeyPatch) -> None:
    history = build_history(monkeypatch)
    first = SessionEntry(bytes(32), 0, SECOND, 10 * SECOND, 0, False)
    successor = first._replace(valid_from=3 * SECOND, after=2 * SECOND)
    for unread_height, expected_prefix in (3, "the record is incomplete"), (1, "height 4 has"):
        bodies = {1: [], 2: [first], 3: [], 4: [successor]}
        del bodies[unread_height]
        history.record.session_entries = [(key, encode_session_entries(it)) for key, it in bodies.items()]
        [violation] = check_session_floors(history)
        assert violation.startswith(expected_prefix)


def test_only_a_node_without_the_first_block_may_refuse_a_search(monkeypatch: MonkeyPatch) -> None:
    history = build_history(monkeypatch)
    lookup = Call(0, "getTransaction", {"id": "absent", "minHeight": 1}, 1, 1, None, "HistoryPruned")
    account_read = replace(lookup, method="getAccount", parameters={"minHeight": 1})
    history.commits = [(lookup, history.blocks[LAST_HEIGHT][0])]
    for call, restored_height, expected_count in (lookup, 150, 0), (lookup, 100, 1), (account_read, 150, 1):
        history.record.calls, history.record.restores = [call], [(0, restored_height)]
        assert len(list(check_durability(history))) == expected_count
