"""The connections that many waiting calls share."""

import asyncio

import pytest

import forklog
from forklog._config import find_endpoint
from forklog._multiplexing import Multiplexer


@pytest.mark.parametrize("turns", range(1, 5))
def test_a_call_whose_connection_is_given_up_as_it_opens_is_not_cancelled(turns):
    async def main():
        async with await asyncio.start_server(lambda *_: None, "127.0.0.1") as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            multiplexer = Multiplexer(find_endpoint(url, "token", None, None), idle_max=60)
            call = asyncio.create_task(multiplexer.post(url, "/v1/exec", b"{}"))
            for _ in range(turns):
                await asyncio.sleep(0)
            multiplexer.forget(url)
            [outcome] = await asyncio.gather(call, return_exceptions=True)
            await multiplexer.close()
            assert isinstance(outcome, forklog.Unavailable)

    asyncio.run(main())
