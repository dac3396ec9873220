# TLS in clients and followers

Every client refused `https://`, so no verifying client could reach a node behind a proxy. Answers are verified anyway; TLS hides orders and tokens from the network.

| Question | Choice | Rejected |
|---|---|---|
| Where does TLS end? | In a proxy. HAProxy handles HTTP and the feed's raw TCP in one Debian package | In the node, with certificate renewal; nginx, whose `stream` module is a second package |
| Who performs the handshake? | `jonquil-dial`, on the socket that it has dialled, with the `rustls` and `ring` of the validator mesh | `jsonrpsee`'s TLS, which dials itself: no coalescing of writes, no overlapping attempts, and it follows redirects |
| Authorities | The system's, or only those of `ca_file` | Both at once: an operator with a private authority does not expect public ones to count |
| Credentials | One `authorization` value, sent only over TLS | A password in the URL, which errors, `status` and load reports print. It is now refused |

TLS buffers what a full socket does not take, so the coalescing writer and the feed's writer now flush after each write. The feed has no header for a token: the proxy
restricts it by address. The CPU cost of TLS is not measured.

The transport limited frames to 256 MiB besides messages to 512 MiB, and a node sends one frame per message. Both limits are now equal.
