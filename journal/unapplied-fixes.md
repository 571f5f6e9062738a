# Fixes that are written but not applied

These commits have not passed the full checks, so the next commit reverts each.

| Commit | Subject |
|---|---|
| `7233556` | Charge each batch to its origin, and enforce the credit for pushes |
