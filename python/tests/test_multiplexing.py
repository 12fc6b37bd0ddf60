"""The connections that many waiting calls share."""

import asyncio
import contextlib

import pytest
from h2.config import H2Configuration
from h2.connection import H2Connection

import forklog
from forklog import _servers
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


def test_a_stuck_call_fails_no_other_on_a_connection_that_is_being_answered(monkeypatch):
    monkeypatch.setattr(_servers, "WAITING_CALLS_APART", 0)
    monkeypatch.setattr(_servers, "COMMAND_CALL_MAX", 3.0)
    has_failed = asyncio.Event()

    async def serve(reader, writer):
        """It sends pings, and answers the second call once the first has been given up."""
        h2 = H2Connection(H2Configuration(client_side=False))
        h2.initiate_connection()
        while not has_failed.is_set():
            h2.ping(bytes(8))
            writer.write(h2.data_to_send())
            with contextlib.suppress(TimeoutError):
                h2.receive_data(await asyncio.wait_for(reader.read(1 << 16), 0.1))
            await asyncio.sleep(0.01)
        h2.send_headers(3, [(":status", "200")])
        h2.send_data(3, b"7", end_stream=True)
        writer.write(h2.data_to_send())
        await reader.read()
        writer.close()

    async def main():
        async with await asyncio.start_server(serve, "127.0.0.1") as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            servers = _servers.Servers(find_endpoint(url, "token", None, None), timeout=60)
            with servers._clock.running():
                stuck = asyncio.create_task(servers._ask(url, "exec", {}))
                other = asyncio.create_task(servers._send(url, "exec", {}))
                with pytest.raises(TimeoutError):
                    await stuck
            has_failed.set()
            try:
                assert await other == 7
            finally:
                await servers.close()

    asyncio.run(main())
