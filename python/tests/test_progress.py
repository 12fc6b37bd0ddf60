"""How long a call waits for a save, by what the holder shows of its uploads."""

import asyncio
from types import SimpleNamespace

import pytest

from forklog._progress import Progress


class Holder:
    """It uploads 1 MB between looks. Its backlog is 20 MB, until later writes make that 100."""

    def __init__(self):
        self.progress, self.deadlines = Progress(self, 0.001), []

    async def unsaved(self, _session):
        looks = len(self.deadlines)
        if looks == 500:
            raise EOFError
        self.deadlines.append(self.progress._until)
        return SimpleNamespace(bytes=(20 if looks < 5 else 100) << 20, uploaded_bytes=looks << 20)


def test_later_writes_may_overtake_a_save_but_not_for_ever():
    holder = Holder()
    with pytest.raises(EOFError):
        asyncio.run(holder.progress.watch_save("session"))
    assert holder.deadlines[70] < holder.deadlines[80]
    assert holder.deadlines[450] == holder.deadlines[499]
