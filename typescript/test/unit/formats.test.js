import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { describe, expect, test } from "vitest";
import { hasSmallOrder, VerifyingKey, verifySignatures } from "../../dist/formats/keys.js";
import { Client, SigningKey, signUnordered, Units } from "../../dist/index.js";
import { buildTransfer } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";

const { genesis, chainId } = new MockChain();
const key = await SigningKey.deriveTestAccount(1);

describe("ZIP-215", () => {
  const { BASE, Fn, ZERO } = ed25519.Point;
  const message = Buffer.from("Zcash");
  const verifySignature = (publicKey, point, scalar) =>
    verifySignatures(message, [
      { key: new VerifyingKey(publicKey), signature: Buffer.concat([point, numberToBytesLE(scalar, 32)]) },
    ]);
  const nonCanonical = [
    `01${"00".repeat(30)}80`,
    `ec${"ff".repeat(31)}`,
    ...["ed", "ee"].flatMap((first) => ["7f", "ff"].map((last) => first + "ff".repeat(30) + last)),
  ];
  const smallOrderPoints = [...ED25519_TORSION_SUBGROUP, ...nonCanonical].map((text) =>
    Buffer.from(text, "hex"),
  );

  test("accepts the 196 pairs of small-order points", async () => {
    const results = await Promise.all(
      smallOrderPoints.flatMap((publicKey) =>
        smallOrderPoints.map((point) => verifySignature(publicKey, point, 0n)),
      ),
    );
    expect(results.filter(Boolean)).toHaveLength(196);
    expect(smallOrderPoints.every(hasSmallOrder)).toBe(true);
  });

  const torsion = ed25519.Point.fromHex(ED25519_TORSION_SUBGROUP[1]);
  test.each([
    ["an ordinary signature", ZERO, 5n, BASE.multiply(5n).toBytes()],
    ["a mixed-order key", torsion, 5n, BASE.multiply(5n).toBytes()],
    ["a mixed-order R", ZERO, 5n, BASE.multiply(5n).add(torsion).toBytes()],
    ["a non-canonical R", ZERO, 0n, smallOrderPoints.at(-2)],
  ])("accepts %s, but not with another or an unreduced scalar", async (_, keyTorsion, nonce, point) => {
    const publicKey = BASE.multiply(7n).add(keyTorsion).toBytes();
    const scalar = Fn.create(
      nonce + 7n * bytesToNumberLE(sha512(Buffer.concat([point, publicKey, message]))),
    );
    const results = await Promise.all(
      [0n, 1n, Fn.ORDER].map((offset) => verifySignature(publicKey, point, scalar + offset)),
    );
    expect(results).toEqual([true, false, false]);
  });
});

describe("units", () => {
  const units = new Units({
    assets: [
      ["USDC", 6],
      ["BTC", 8],
      ["1000PEPE", 9],
      ["", 0],
    ].map(([symbol, decimals], asset) => ({ asset, symbol, decimals })),
    markets: [
      { market: 0, tickSize: 100_000n, lotSize: 1000n, priceScale: 10n ** 8n },
      { market: 1, tickSize: 1n, lotSize: 1n, priceScale: 1n },
      { market: 2, tickSize: 1n, lotSize: 1n, priceScale: 1n },
    ],
  });

  test("convert exactly", () => {
    expect(units.parseAmount(" 0.50000000000  btc ")).toEqual({ asset: 1, amount: 50_000_000n });
    expect(units.parseAmount("184467440737.09551615 BTC").amount).toBe(2n ** 64n - 1n);
    expect(units.parsePrice("BTC", "65000.10 USDC")).toBe(65_000_100_000n);
    expect(units.parsePrice("1000PEPE", "3000 USDC")).toBe(3n);
    expect([0, 1, 2].map((market) => units.formatPrice(market, 100n))).toEqual([
      "0.0001 USDC",
      "100000 USDC",
      "100",
    ]);
    expect([0n, 10n ** 9n, -1n].map((amount) => units.formatAmount("BTC", amount))).toEqual([
      "0 BTC",
      "10 BTC",
      "-0.00000001 BTC",
    ]);
  });

  test.each([
    ["0.000001 BTC", "not a multiple of 0.00001 BTC"],
    ["184467440738 BTC", "exceeds the maximum"],
    ["1 USDC", "expected a number of BTC"],
    ...["1", "1BTC", "1e3 BTC", "-1 BTC", "1,5 BTC", ".5 BTC", "1 000", 0.5].map((text) => [
      text,
      `found "${text}"`,
    ]),
  ])("refuse %s", (text, message) => expect(() => units.parseQuantity(0, text)).toThrow(message));
});

describe("invalid arguments", () => {
  const transfer = buildTransfer(key);
  test.each([
    [{ ...transfer, amount: 1.5 }, {}, "amount"],
    [{ ...transfer, amount: -1n }, {}, "amount"],
    [{ ...transfer, amount: 2n ** 64n }, {}, "amount"],
    [{ ...transfer, asset: 65536 }, {}, "asset"],
    [{ ...transfer, to: "jq1abc" }, {}, "jq1abc"],
    [{ ...transfer, op: "pay" }, {}, "pay"],
    [{ op: "cancel_all", markets: 1 }, {}, "markets"],
    [{ op: "schedule_cancel" }, {}, "deadline"],
    [{ op: "place", market: 0, orderId: 1n, side: "bid", price: 1n, quantity: 1n }, {}, "bid"],
    [transfer, { lifetimeMs: 120_000 }, "at most 115000"],
    [transfer, { lifetime: 1 }, '"lifetime"'],
  ])("signing names case %#", async (operation, options, message) => {
    await expect(signUnordered(key, chainId, operation, options)).rejects.toThrow(message);
  });

  test.each([
    [{ requestTimeout: 1 }, '"requestTimeout"'],
    [{ requestTimeoutMs: -1 }, "requestTimeoutMs"],
    [{ endpoints: [] }, "endpoints"],
    [{ endpoints: ["ftp://localhost"] }, "ftp://localhost"],
    [{ endpoints: ["https://user:secret@localhost"] }, "authorization option"],
    [{ genesis: "genesis.json" }, "parsed content"],
    [{ checkpoint: { chain_id: "00" } }, "chain_id 00"],
  ])("the client names %o", (options, message) => {
    expect(() => new Client({ genesis, endpoints: ["localhost:26000"], ...options })).toThrow(message);
  });
});

test("a key pair that cannot be exported signs", async () => {
  const signer = await SigningKey.fromKeyPair(
    await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]),
  );
  const transaction = await signUnordered(signer, chainId, buildTransfer(key));
  expect(await transaction.verifySignature(chainId)).toBe(true);
});
