"""A copy of a blob onto itself, through a listed host, undoes a write that gave the blob its earlier tags again.

The listed host is a proxy for the cluster, which changes nothing. In the control that write sets new tags.
"""
import http.server
from stage import *

LAST = "done" if CONTROL else "idle"


def case():
    c, raced = Cluster(), threading.Event()

    def tag(value):
        c.do("blob", "PUT", "scans/a?comp=tags", f"<Tags><TagSet><Tag><Key>state</Key><Value>{value}</Value></Tag></TagSet></Tags>")

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if for_tags := "comp=tags" in self.path and not raced.is_set():  # The front-end may begin the copy again.
                raced.set()
                tag("busy")
            answer = c.ask("blob", "GET", self.path.removeprefix(f"/{ACCOUNT}/"), None, dict(self.headers), signed=False)
            if for_tags:
                tag(LAST)
            self.send_response_only(answer.status)
            for name, value in answer.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer.body)

    c.create_container("scans")
    c.put_blob("scans/a")
    tag("idle")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    origin = f"http://127.0.0.1:{server.server_port}"
    c.must("account", "copy-sources", ACCOUNT, "--add", origin, quiet=True)
    time.sleep(2)
    copy = c.ask("blob", "PUT", "scans/a", None, {"x-ms-copy-source": f"{origin}/{ACCOUNT}/scans/a?{signature(ACCOUNT, c.key)}",
                                                  "x-ms-requires-sync": "true", "x-ms-copy-source-tag-option": "COPY"})
    found = texts("Value", c.do("blob", "GET", "scans/a?comp=tags"))
    say(f"Expected the last tag that was set, {LAST}. The copy gets {copy.status} {copy.code}, and the tag is then {found}.")
    return found == [LAST]


main(case)
