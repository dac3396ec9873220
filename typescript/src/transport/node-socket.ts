import WebSocket from "ws";
import type { Socket, SocketOptions } from "./socket.js";

const MAX_MESSAGE_BYTES = 512 << 20;

export function openSocket(url: URL, { authorization, ca }: SocketOptions): Socket {
  const headers = authorization ? { authorization } : undefined;
  return new WebSocket(url, { ca, headers, maxPayload: MAX_MESSAGE_BYTES, perMessageDeflate: false });
}
