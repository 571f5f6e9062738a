# Tests of the commands and the page raced deadlines

**Found** by a model that read them after runs on a busy machine.

| Test | Race | Now |
|---|---|---|
| `interruptions` | The command could finish before it was killed | A full pipe blocks it before it saves the book, so the test has only one outcome |
| `unreliable_nodes`, and those that use `submit_bids` | The bids had 40 s | The round is extended until they are sent |
| `size_limits` | A slow download gets a second source, which exceeded the limit of bytes | It is repeated then. The limit is the same, and reading a quorum's copies never meets it. |
| `web/tests/week.test.ts` | A new browser and a layout check had to fit before the claim deadline | The browser is ready before the close, and the check follows the claim |

**Left.** A claim period cannot be extended, so waiting commands and two clicks still have 30 s or more. The page's test without a quorum has 120 s instead of 40.
