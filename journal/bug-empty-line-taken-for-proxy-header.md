# An empty line before an HTTP request reset the connection

**Found by:** A model tester of the clients, in the fix of `bug-websocket-bypasses-proxy-limits.md`.

**Symptom:** A request from an exempt address that started with CRLF, which HTTP allows, was reset.

**Cause:** The signature of the PROXY protocol also starts with CRLF, and its first byte decided.

**Fix:** The fifth byte decides. The four before it are empty lines if it differs.

**Test:** `empty_lines_before_a_request_of_an_exempt_address_are_no_proxy_header`.
