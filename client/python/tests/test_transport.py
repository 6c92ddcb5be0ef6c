import json
import os
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from decant import Decant


class Handler(BaseHTTPRequestHandler):
    """Answers with the port that the request came from, and ends its next answer after `server.cut` bytes."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = json.dumps({"port": self.client_address[1], "site": self.headers["Decant-Site"]})
        head = 'HTTP/1.1 200 OK\r\nDecant-Site: east\r\nETag: "v"\r\n'
        cut, self.server.cut = self.server.cut, None
        self.close_connection = cut is not None
        self.wfile.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()[:cut])


class TransportTest(unittest.TestCase):
    def setUp(self):
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.cut = None
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.addCleanup(self.server.server_close)
        self.addCleanup(self.server.shutdown)
        self.url = f"http://127.0.0.1:{self.server.server_port}"

    def test_a_forked_process_has_connections_of_its_own(self):
        with Decant(self.url, "token") as decant:
            docs = decant.documents("t")
            port = docs.get("k").doc["port"]
            child = os.fork()
            if child == 0:
                is_own = False
                try:
                    is_own = docs.get("k").doc["port"] != port
                    decant.close()
                finally:
                    os._exit(0 if is_own else 1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            self.assertEqual(docs.get("k").doc["port"], port)

    def test_an_answer_that_is_cut_anywhere_counts_as_none(self):
        for cut in range(95):
            with self.subTest(cut), Decant(self.url, "token") as decant:
                self.server.cut = cut
                docs = decant.documents("t")
                self.assertEqual(docs.get("k").version, "v")
                self.assertEqual(docs.get("k").doc["site"], "east")
