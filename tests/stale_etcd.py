"""A proxy for one etcd member that can answer plain reads from the past, as a faulty etcd does.

    stale_etcd.py TLS_DIR MEMBER ADDRESS PORT FLAG

It listens at ADDRESS:PORT as that member. While the file FLAG holds a revision, a plain read gets
what etcd held then. What goes through etcd's log is passed on as it is.
"""

import json
import ssl
import sys
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


def serve(tls: Path, member: str, address: str, port: int, flag: Path) -> None:
    upstream = ssl.create_default_context(cafile=tls / "ca.crt")
    upstream.load_cert_chain(tls / "operator.crt", tls / "operator.key")

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def setup(self) -> None:
            super().setup()
            self.etcd = HTTPSConnection(address, 2379, context=upstream)

        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if self.path == "/v3/kv/range" and flag.exists():
                request["revision"] = flag.read_text()
            self.etcd.request("POST", self.path, json.dumps(request).encode())
            self.pass_the_reply_on()

        def do_GET(self) -> None:
            self.etcd.request("GET", self.path)
            self.pass_the_reply_on()

        def pass_the_reply_on(self) -> None:
            reply = self.etcd.getresponse()
            body = reply.read()
            self.send_response_only(reply.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    own = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    own.load_cert_chain(tls / f"{member}.crt", tls / f"{member}.key")
    ThreadingHTTPServer.request_queue_size = 128
    server = ThreadingHTTPServer((address, port), Handler)
    server.socket = own.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    print("ready", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    serve(Path(sys.argv[1]), sys.argv[2], sys.argv[3], int(sys.argv[4]), Path(sys.argv[5]))
