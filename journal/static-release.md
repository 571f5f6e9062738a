# A static release

Installing a node needed Rust, and publishing the page needed npm.

| Option | Outcome |
|---|---|
| musl | Not tried: its Rust standard library was assumed to be unavailable, but `rustup` later installed three other targets. It would avoid the LGPL and the resolver's problem below. |
| glibc with `+crt-static` in `RUSTFLAGS` | Rejected: it replaces the flag that selects AVX-512, and shares nothing with other release builds. |
| glibc, with the flag only for the last crate | Chosen: 55 MB with symbols |
| A Cargo feature that embeds the template | Rejected: `--all-features` would then need npm. A build script reads `TALLY_PAGE_TEMPLATE`. |

## What "static" did not cover

- With `hosts: myhostname mdns4_minimal files dns`, `strace` showed a static test program trying to load `libnss_myhostname.so.2`. A host's module belongs to the host's
  glibc, and can crash another one. With `__nss_configure_lookup` it looked for no library. The crash itself was not reproduced.
- In an empty root directory the node aborted, because `getrandom` finds the system call with `dlsym` and falls back to `/dev/urandom`. Containers and the systemd unit have that device.

## The standby's trial

One of four nodes was killed in an open round. A standby with only the identity started as user 65532 in an empty root directory, on the manifests' `node.toml`.
It repaired its key shares 0.35 s after its start, but `/ready` passed only after 55 s: the previous round's awards are not restored within 5 minutes of a close.
The runbook had told operators to wait for `/ready`, and now says this.

## The checks

Each was seen to fail: on a misspelt field of a manifest, a misspelt metric, a legend's missing label, and nginx's default of 128 streams.
The node's label `job` collides with Prometheus's, so the dashboard uses `exported_job`.
