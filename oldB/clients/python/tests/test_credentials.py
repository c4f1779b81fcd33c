"""Credentials work as editors save them, or are refused with the cause."""

import time
import unittest

import flotilla
from flotilla.testing import LocalCluster

FILES = {"tls_ca": "ca.crt", "tls_cert": "client.admin.crt", "tls_key": "client.admin.key"}


class CredentialsTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = LocalCluster("--secure")
        cls.addClassCleanup(cls.cluster.close)
        cls.certs = cls.cluster.dir / "certs"

    def test_files_may_begin_with_a_byte_order_mark_or_an_accented_comment(self):
        for start in b"\xef\xbb\xbf", "# Zürich\n".encode(), b"# Z\xfcrich\n":
            copies = {option: self.cluster.dir / name for option, name in FILES.items()}
            for copy in copies.values():
                text = start + (self.certs / copy.name).read_bytes()
                copy.write_bytes(text.replace(b"\n", b"\r\n"))
            flotilla.Client(self.cluster.addrs, **copies).close()

    def test_a_token_may_have_a_byte_order_mark_and_a_line_end_but_no_accent(self):
        token = self.cluster.run("cert", "token", "chat", "--role", "read", "--dir", self.certs)
        trust = {"addrs": self.cluster.addrs, "tls_ca": self.certs / "ca.crt"}
        with self.assertRaisesRegex(ValueError, "accent"):
            flotilla.Client(**trust, token=f"é{token}")
        for _ in range(600):  # Nodes look for new users once a second.
            try:
                return flotilla.Client(**trust, token=f"\ufeff{token}\r\n").close()
            except flotilla.Error:
                time.sleep(0.1)
        self.fail("the token was never accepted")
