export interface SocketOptions {
  /** The value of the `Authorization` header. Only endpoints with TLS get it. */
  authorization?: string;
  /** PEM certificates to trust instead of the system's authorities. Browsers do not support it. */
  ca?: string;
}

/** What the WebSockets of browsers and of `ws` have in common. */
export interface Socket {
  addEventListener(type: "open", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  addEventListener(type: "error", listener: (event: { type: string; message?: string }) => void): void;
  addEventListener(type: "close", listener: (event: { code: number; reason: string }) => void): void;
  send(text: string): void;
  close(): void;
  /** Closes without waiting for the peer. */
  terminate?(): void;
}
