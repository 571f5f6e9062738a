# Multiplying by secrets in the kernel

## Problem

The [kernel](vector-kernel.md) handled only public data. A node's decryption shares for 3,000 lanes took 4 s of a core
between the close and the result, and a bid took 2 ms to encrypt. Both multiply many public points by secrets, with
curve25519-dalek. Its AVX-512 code also needed a compiler flag that a build from a package does not get.

## Design

Each lane holds one public point: a lane's `R` for shares, and a key `H_j` for encryption. All lanes share the secret.

- A scalar has 64 signed digits of 4 bits. A digit selects its multiple by reading all eight and blending.
- The table has multiples for every fourth digit only, so a product takes 64 additions and 12 doublings. A table for
  every digit saves those doublings and takes four times the memory and most of four times the additions to build. A
  lane's table serves only 64 secrets, and a carrier's about 20.
- The results are encodings of twice the product, which share one inversion and need no square root. Callers halve the secret.
- The step's term is added to one ciphertext element by the same blends, so neither index becomes an address.
- Buffers never grow, and they and the stack are wiped.

The fastest sample of each of three alternating runs, on one vCPU of a busy Zen 5 host. Version 0.1.0 has 86 elements, and the
others 64.

| | Version 0.1.0, IFMA | `ifma` | `avx2` | `portable` |
|---|---|---|---|---|
| Shares and proofs of 128 lanes, ms | 202, 183, 191 | 16, 14, 14 | 102, 67, 62 | 102, 110, 115 |
| Encrypt and prove 20 bids, ms | 47, 43, 43 | 29, 18, 18 | 45, 32, 30 | 41, 40, 42 |

So a share takes 1.7 µs instead of 17. Encryption gains less, because its proof still uses curve25519-dalek.

## Is the compiled code constant-time?

`cargo run --release --example constant_time` does both checks.

| Check | `portable` | `avx2` | `ifma` |
|---|---|---|---|
| Valgrind, with the secrets marked undefined: branches or addresses that depend on them | 0 | 0 | Valgrind has no AVX-512 |
| Welch's t of a zero secret against random ones, 400,000 samples | 4.1 | 0.7 | 0.3 |
| The same for the variable-time control, 4,000 samples | −2,945 | −1,053 | −3,535 |

That is one run, on a loaded machine. The test fails above 5, so `portable` is close; Valgrind finds no cause for it. CI runs the Valgrind check, which does not depend on timing.

For IFMA, a throwaway program single-stepped both functions with four secrets, among them 0 and −1. All four traces had
the same 340,624 instructions, and the same address in every memory operand of the program's own code.

Neither check sees a masked load, whose effect on the cache may depend on the mask. The compiler had turned blends with
constants into such loads twice: in a digit's magnitude, and in the encoding. The magnitude now needs no mask, and the
other constants are first copied to the stack. The 19 masked accesses that remain in the trace are all to the stack.

**Not checked:** aarch64 and WebAssembly, whose compiled code nobody has read or timed, and power or frequency channels.
