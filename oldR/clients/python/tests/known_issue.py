"""Marks a test as expected to fail, since it shows a bug that is still open."""

import contextlib
import functools
import inspect
import sys


def known_issue(title, *, sometimes=False):
    """Names an entry of the README's known issues. The test still runs, and fails once it passes.

    With `sometimes`, for a bug that only some runs show, a pass is reported and tolerated.
    """

    @contextlib.contextmanager
    def expecting_failure():
        try:
            yield
        except Exception:
            print(f"known issue still shows: {title}", file=sys.stderr)
            return
        if not sometimes:
            raise AssertionError(f"this test passes now: take off its mark, and the known issue {title!r}")
        print(f"known issue did not show this time: {title}", file=sys.stderr)

    def mark(test):
        if not inspect.iscoroutinefunction(test):
            return expecting_failure()(test)

        @functools.wraps(test)
        async def marked(self):
            with expecting_failure():
                await test(self)

        return marked

    return mark
