import unittest

from known_issue import known_issue


class Marks(unittest.IsolatedAsyncioTestCase):
    @known_issue("An example")
    def test_a_marked_test_may_fail(self):
        self.fail("the bug")

    @known_issue("An example")
    async def test_so_may_a_coroutine(self):
        self.fail("the bug")

    @known_issue("An example", sometimes=True)
    def test_a_bug_that_shows_only_sometimes_need_not_show(self):
        pass

    def test_a_marked_test_that_passes_fails_the_suite(self):
        with self.assertRaisesRegex(AssertionError, "take off its mark"):
            known_issue("An example")(lambda: None)()
