# Job results without an import cycle

**Problem.** A script over the `use` lines found 14 of the replica's 31 modules in one cycle. Every module that starts a job imported the enum
`Output`, which named a type of each of them. `SearchLimits` and `ChunkReport` added two edges, and simply moved to `config` and `message`.

| Option | Verdict |
|---|---|
| Move each result type below `job` | Not built. Several hold their module's internal state, such as the restored verifier. |
| A callback in each job | Not built. It would name `Replica`, which is the same cycle. |
| `Box<dyn Any>`, and one downcast for each type | Not built. A forgotten type would fail at run time. |
| A marker trait in `job`, implemented only beside the enum | Chosen |

A job returns its module's own type. `job_output` converts that to the enum, so an unlisted type does not compile, and the replica's match stays
exhaustive. The cost is one allocation and one infallible downcast for each job, and that two variants cannot have the same type.
