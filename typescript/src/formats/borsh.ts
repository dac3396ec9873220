/** Borsh types as `micro-packed` coders, which reject out-of-range integers and trailing bytes. */

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bech32m, hex } from "@scure/base";
import * as P from "micro-packed";
import { hashBytes } from "#bytes";

export { hashBytes };

/** An Ed25519 public key in bech32m, with the prefix `jq`. */
export type Address = string;
/** 32 bytes in lower-case hex. */
export type Hash = string;

const ADDRESS_PREFIX = "jq";

export function encodeAddress(publicKey: Uint8Array): Address {
  return bech32m.encode(ADDRESS_PREFIX, bech32m.toWords(publicKey));
}

export function decodeAddress(address: Address): Uint8Array {
  const decoded = bech32m.decodeUnsafe(address);
  const publicKey = decoded && decoded.prefix === ADDRESS_PREFIX && bech32m.fromWordsUnsafe(decoded.words);
  if (!(publicKey instanceof Uint8Array && publicKey.length === 32)) {
    throw new TypeError(`expected a bech32m address with the prefix jq, found ${JSON.stringify(address)}`);
  }
  return publicKey;
}

/** Validates `address`, and returns its lower-case form. */
export function normalizeAddress(address: Address): Address {
  return encodeAddress(decodeAddress(address));
}

export const addressCoder = P.apply(P.bytes(32), { encode: encodeAddress, decode: decodeAddress });
export const hashCoder = P.hex(32);
export const bytesCoder = P.bytes(P.U32LE);
export const stringCoder = P.string(P.U32LE);
/** A `u64` below 2^53: a height or a time. */
export const safeU64Coder = P.apply(P.U64LE, P.coders.numberBigint);
/** An integer without its trailing zero bytes, after a `u8` length. */
export const amountCoder = defineDecoder((reader) => bytesToNumberLE(reader.bytes(reader.byte())));

/** Defines a type that only nodes encode. */
export function defineDecoder<T>(decodeStream: (reader: P.Reader) => T): P.CoderType<T> {
  const encodeStream = () => {
    throw new TypeError("this type has no encoder");
  };
  return P.wrap({ encodeStream, decodeStream });
}

/** The length is limited, because a decoded item takes many times its bytes. */
export function defineList<T>(item: P.CoderType<T>, maxLength = 1 << 16): P.CoderType<T[]> {
  const checkLength = (length: number) => {
    if (length > maxLength) throw new RangeError(`expected at most ${maxLength} items, found ${length}`);
    return length;
  };
  return P.array(P.validate(P.U32LE, checkLength), item);
}

/** Defines a list of any length, for bytes that are verified before they are decoded. */
export function defineVerifiedList<T>(item: P.CoderType<T>): P.CoderType<T[]> {
  return defineList(item, Infinity);
}

export function defineOption<T>(inner: P.CoderType<T>): P.CoderType<T | null> {
  return P.wrap<T | null>({
    encodeStream(writer, value) {
      P.bool.encodeStream(writer, value !== null);
      if (value !== null) inner.encodeStream(writer, value);
    },
    decodeStream: (reader) => (P.bool.decodeStream(reader) ? inner.decodeStream(reader) : null),
  });
}

/** As `P.struct`, whose type would make nullable fields optional. */
export function defineStruct<T extends object>(
  fields: { [K in keyof T]-?: P.CoderType<T[K]> },
): P.CoderType<T> {
  return P.struct(fields as P.StructRecord<T>) as unknown as P.CoderType<T>;
}

/** Defines an enum without fields. The tag is the index in `names`. */
export function defineEnum<const T extends string>(names: readonly T[]): P.CoderType<T> {
  return P.map(P.U8, Object.fromEntries(names.map((name, tag) => [name, tag]))) as unknown as P.CoderType<T>;
}

/** Defines an enum that later releases extend. An unknown code decodes as `reason_CODE`. */
export function defineReasons<const T extends string>(names: readonly T[]) {
  return defineDecoder((reader): T | `reason_${number}` => {
    const code = reader.byte();
    return names[code] ?? `reason_${code}`;
  });
}

/** Defines an enum with fields as a discriminated union. The tag is the index of the key in `variants`. */
export function defineUnion<T extends Record<D, string>, D extends string>(
  discriminant: D,
  variants: Record<T[D], object>,
): P.CoderType<T> {
  const tagCoder = defineEnum(Object.keys(variants));
  const coders = new Map(
    Object.entries<object>(variants).map(([name, fields]) => [name, defineStruct(fields)]),
  );
  return P.wrap<T>({
    encodeStream(writer, value) {
      const name = value[discriminant];
      tagCoder.encodeStream(writer, name);
      const unknownField = Object.keys(value).find((key) => key !== discriminant && !(key in variants[name]));
      if (unknownField) throw new TypeError(`${name} has no field ${JSON.stringify(unknownField)}`);
      coders.get(name)?.encodeStream(writer, value);
    },
    decodeStream(reader) {
      const name = tagCoder.decodeStream(reader);
      return { [discriminant]: name, ...coders.get(name)?.decodeStream(reader) } as T;
    },
  });
}

/** Returns `H(domain, value)`, where `parts` are the encoding of the value. */
export function hashValue(domain: string, ...parts: Uint8Array[]): Hash {
  return hex.encode(hashBytes(stringCoder.encode(domain), ...parts));
}
