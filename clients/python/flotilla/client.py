"""The same operations, for threads that block."""

import asyncio
import contextlib
import functools
import os
import threading
import weakref
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Iterable, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar
from uuid import UUID

from .async_client import AsyncClient
from .batch import Batch, Data, copying
from .changes import Change, ChangeBatch
from .groups import AsyncMember
from .errors import CLOSED, Error
from .queries import Answer, Query
from .results import Effect, Item, Record, Rewound, Trimmed, Watched
from .rpc import File

P = ParamSpec("P")
T = TypeVar("T")


class Job(Generic[T]):
    """Work that a thread waits for. It costs a quarter less than `run_coroutine_threadsafe`."""

    task: asyncio.Task[T] | None = None
    result: T
    error: BaseException | None = None

    def __init__(self, work: Coroutine[Any, Any, T]):
        self.work, self.running = work, threading.Lock()
        self.running.acquire()

    def start(self, loop: asyncio.AbstractEventLoop) -> None:
        self.task = loop.create_task(self.work)
        self.task.add_done_callback(self.on_done)

    def on_done(self, task: asyncio.Task[T]) -> None:
        # Freeing a task runs a callback, which on the caller's thread could swallow a Ctrl-C.
        self.task = None
        self.error = asyncio.CancelledError() if task.cancelled() else task.exception()
        if not self.error:
            self.result = task.result()
        self.running.release()

    def refuse(self) -> None:
        self.work.close()
        self.error = Error(*CLOSED)
        self.running.release()


class Wakeup:
    """One serves all the jobs that are added before it has come."""

    has_come = False


class Runner:
    """An event loop on a thread of its own, and the client that lives on it.

    A signal's handler may raise, or use the client, between any two steps of a caller. So callers
    take no lock, and leave nothing half done that a later call relies on.
    """

    def __init__(self, client: AsyncClient):
        self.client, self.loop = client, asyncio.new_event_loop()
        self.is_closed, self.closing = False, asyncio.Event()
        self.jobs = deque[Job[Any]]()  # Whoever takes one out starts or refuses it.
        self.wakeup: Wakeup | None = None  # The last that was sent.
        self.pid = os.getpid()  # The child of a fork lacks the thread.
        self.thread = threading.Thread(target=self.serve, name="flotilla", daemon=True)
        self.thread.start()

    def serve(self) -> None:
        self.loop.run_until_complete(self.closing.wait())
        self.take_jobs()
        self.loop.run_until_complete(self.client.close())
        if callers := asyncio.all_tasks(self.loop):  # Each is about to hear of the closing.
            self.loop.run_until_complete(asyncio.wait(callers))
        self.loop.run_until_complete(self.loop.shutdown_asyncgens())
        self.loop.close()

    def take_jobs(self) -> None:
        """Any thread may, once the client is closed."""
        with contextlib.suppress(IndexError):
            while self.jobs:
                if self.is_closed:
                    self.jobs.popleft().refuse()
                else:
                    self.jobs.popleft().start(self.loop)

    def on_woken(self, wakeup: Wakeup) -> None:
        wakeup.has_come = True
        self.take_jobs()

    def cancel(self, job: Job[Any]) -> None:
        self.take_jobs()
        if job.task:
            job.task.cancel()

    def call_loop(self, callback: Callable[..., None], *args: object) -> None:
        with contextlib.suppress(RuntimeError):  # It has been closed.
            self.loop.call_soon_threadsafe(callback, *args)

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        if os.getpid() != self.pid:
            work.close()
            raise Error(CLOSED[0], "the client was made before a fork; make another")
        if threading.get_ident() == self.thread.ident and not self.is_closed:
            work.close()
            raise RuntimeError("the client's own thread cannot wait for it, as in a finalizer")
        job = Job(work)
        try:
            self.jobs.append(job)
            if self.is_closed:
                self.take_jobs()
            elif not self.wakeup or self.wakeup.has_come:
                self.call_loop(self.on_woken, wakeup := Wakeup())
                self.wakeup = wakeup
            job.running.acquire()
        except BaseException:  # Ctrl-C, say.
            self.call_loop(self.cancel, job)
            raise
        if job.error:
            raise job.error
        return job.result

    def iterate(self, source: AsyncGenerator[T, None]) -> Generator[T, None, None]:
        """Once it is dropped, the loop closes `source`."""

        async def advance() -> T | None:
            return await anext(source, None)

        while (item := self.run(advance())) is not None:
            yield item

    def close(self) -> None:
        if os.getpid() != self.pid:
            return
        self.is_closed = True
        self.call_loop(self.closing.set)


def blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def wait(self: "Client", /, *args: P.args, **options: P.kwargs) -> T:
        return self._runner.run(method(self._runner.client, *args, **options))

    return wait


class Member:
    """An `AsyncMember` for one thread at a time. Use it in `with`. `for` gives its batches."""

    def __init__(self, client: "Client", member: AsyncMember):
        self._client, self._member = client, member

    def __enter__(self) -> "Member":
        return self

    def __exit__(self, *_: object) -> None:
        self.leave()

    def __iter__(self) -> "Member":
        return self

    def __next__(self) -> list[Change]:
        return self._client._runner.run(self._member.__anext__())

    def acknowledge(self) -> bool:
        return self._client._runner.run(self._member.acknowledge())

    def renew(self) -> bool:
        return self._client._runner.run(self._member.renew())

    def leave(self) -> None:
        if not self._client._runner.is_closed:
            self._client._runner.run(self._member.leave())


class Client:
    """An `AsyncClient`, with the same arguments, on a background thread. It connects at once.

    Safe to share among threads, whose calls then share messages.
    """

    def __init__(
        self,
        addrs: str | Sequence[str] = "127.0.0.1:7400",
        *,
        timeout: float = 10,
        tls_ca: File = None,
        tls_cert: File = None,
        tls_key: File = None,
        token: str | None = None,
    ):
        client = AsyncClient(
            addrs, timeout=timeout, tls_ca=tls_ca, tls_cert=tls_cert, tls_key=tls_key, token=token
        )
        self._runner = Runner(client)
        weakref.finalize(self, self._runner.close)
        try:
            self._runner.run(client.connect())
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls in progress, and later ones, raise an `Error` whose reason is "CLOSED"."""
        self._runner.close()
        self._runner.thread.join()

    write = blocking(AsyncClient.write)
    put = blocking(AsyncClient.put)
    delete = blocking(AsyncClient.delete)
    increment = blocking(AsyncClient.increment)
    append = blocking(AsyncClient.append)
    erase = blocking(AsyncClient.erase)
    replace = blocking(AsyncClient.replace)
    drop_log = blocking(AsyncClient.drop_log)
    drop_keys = blocking(AsyncClient.drop_keys)
    drop_partition = blocking(AsyncClient.drop_partition)
    trim = blocking(AsyncClient.trim)
    set_max_age = blocking(AsyncClient.set_max_age)
    get = blocking(AsyncClient.get)
    groups = blocking(AsyncClient.groups)
    reset_group = blocking(AsyncClient.reset_group)
    delete_group = blocking(AsyncClient.delete_group)
    read = blocking(AsyncClient.read)
    read_log = blocking(AsyncClient.read_log)

    # A generator that is given to these must run on this thread, since it may use the client.

    def write_many(
        self, writes: Iterable[tuple[Data, Batch] | tuple[Data, Batch, UUID]]
    ) -> list[list[Effect] | Error]:
        """See `AsyncClient.write_many`."""
        return self._runner.run(self._runner.client.write_many(list(writes)))

    def read_many(self, queries: Iterable[Query]) -> list[Answer]:
        """See `AsyncClient.read_many`."""
        return self._runner.run(self._runner.client.read_many(list(queries)))

    # These cross between the threads a page at a time.

    @copying
    def scan(
        self,
        partition: Data,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Generator[Item, None, None]:
        """See `AsyncClient.scan`."""
        pages = self._runner.client._pages(partition, prefix, start, end, reverse, limit)
        for page in self._runner.iterate(pages):
            yield from page

    @copying
    def logs(self, partition: Data) -> Generator[bytes, None, None]:
        """See `AsyncClient.logs`."""
        for page in self._runner.iterate(self._runner.client._log_names(partition)):
            yield from page

    @copying
    def partitions(self, prefix: Data = b"") -> Generator[bytes, None, None]:
        """See `AsyncClient.partitions`."""
        for page in self._runner.iterate(self._runner.client._partition_names(prefix)):
            yield from page

    @copying
    def follow(
        self, partition: Data, log: Data, start: int = 0, *, heartbeats: bool = False,
        edits: bool = False,
    ) -> Generator[Record | Trimmed | Rewound | None, None, None]:
        """See `AsyncClient.follow`."""
        batches = self._runner.client._batches(partition, log, start, heartbeats, edits)
        for batch in self._runner.iterate(batches):
            yield from batch
            if heartbeats and not batch:
                yield None

    @copying
    def watch(
        self, partition: Data, key: Data, *, prefix: bool = False, heartbeats: bool = False
    ) -> Generator[Watched | None, None, None]:
        """See `AsyncClient.watch`."""
        batches = self._runner.client._watched(partition, key, prefix, heartbeats)
        for batch in self._runner.iterate(batches):
            yield from batch
            if not batch:
                yield None

    def group(
        self, name: str, *, prefix: Data = b"", log: Data | None = None, from_now: bool = False,
        batch_bytes: int = 0, member: str = "",
    ) -> Member:
        """See `AsyncClient.group`."""
        return Member(self, self._runner.client.group(
            name, prefix=prefix, log=log, from_now=from_now, batch_bytes=batch_bytes, member=member
        ))

    @copying
    def changes(
        self, cursor: bytes = b"", *, prefix: Data = b"", slice: int = 0, slices: int = 1,
        awaits_expiry: bool = False,
    ) -> Generator[ChangeBatch, None, None]:
        """See `AsyncClient.changes`."""
        yield from self._runner.iterate(self._runner.client.changes(
            cursor, prefix=prefix, slice=slice, slices=slices, awaits_expiry=awaits_expiry
        ))
