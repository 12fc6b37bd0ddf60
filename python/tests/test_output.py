"""What is kept of a command's output, beside a model that keeps all of it."""

import random

import pytest

from forklog._output import Output, gap


@pytest.mark.parametrize("limit", [0, 1, 2, 7, 64])
def test_the_first_and_the_last_bytes_are_kept_however_the_parts_fall(limit: int) -> None:
    for seed in range(200):
        chance, output = random.Random(seed), Output(limit)
        # Once bytes have been skipped, the head is what came before, and only later ones count.
        head, rest, skipped = b"", b"", 0
        for _ in range(20):
            if chance.random() < 0.1:
                skipped += len(rest) + chance.randint(1, 9)
                rest = b""
                output.skip_to(len(head) + skipped)
            part = chance.randbytes(chance.choice([0, 1, 3, limit // 2, limit, 3 * limit + 1]))
            output.add(part)
            room = 0 if skipped else limit // 2 - len(head)
            head, rest = head + part[:room], rest + part[room:]
            excess = max(len(head) + len(rest) - limit, 0)
            assert bytes(output) == head + gap(skipped + excess) + rest[excess:], seed
            assert len(output) == len(head) + skipped + len(rest), seed
