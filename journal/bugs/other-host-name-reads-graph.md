# A web page of another host name read the graph of a node without TLS and tokens

- Found by: independent tester (model), in Chromium.
- Showed as: After DNS rebinding, a page's `GET` of a stream returned every row.
- Cause: Beyond loopback, `Host` was checked only beside `Origin` or `Sec-Fetch-Site`. A same-origin `GET` over plain HTTP has neither.
- Fix: Without TLS and tokens, every `GET` under `/v1/` needs a known `Host`. No header that a page cannot change tells a browser from a program. Health and metrics stay open to any name, because probes and scrapers use their own, and they hold no key or value.
- Test: `BrowserGuardTest.unauthenticatedReadWithoutTlsNeedsAKnownHost`.
- Cost: Programs that stream from such a node by another name than its advertised one are refused.
