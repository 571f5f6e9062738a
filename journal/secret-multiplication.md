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
