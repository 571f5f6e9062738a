# WebKitGTK rejects a valid signature

One CI run failed because the page showed, only in WebKitGTK 2.50.6 on x86-64:
`succession_key of node 1 is not signed by its public_key`. Two versions of Firefox had accepted the same file.

## Finding the cause

| Experiment | Wrong verdicts |
|---|---|
| The module in the `jsc` shell, with default options | 0 of 5,300 fresh compilations |
| The same with other tier-up thresholds, on the guess of a faulty entry into a compiled loop | 0 of about 1,000 |
| The page in WebKitGTK, on a loaded machine | 1 of 1,148 visits, and one session failed |
| The shell, with a timer signal every 50 µs | 3 of 60 compilations |
| 2,400 committee files with a signal every 15 µs: default tiers; the baseline tier (BBQ) only | 6; 57 |
| The baseline tier only, with the signal handler on its own stack | 0 |

So a signal's frame overwrites live data. After each call, the baseline code restores the stack pointer in two
instructions: it copies the frame pointer into it, and then subtracts the frame's size. A signal between the two
overwrites every local beyond the 128 bytes of the red zone. Our first guess, SIMD, has no part in that sequence.

The signals are WebKit's own. Whenever one of its compiler threads has finished a function, it suspends the threads
that run WebAssembly with `SIGUSR1`. That happens about 140 times while the page starts.

## Options

| Option | Result |
|---|---|
| Change the module | Every function with a call and a large frame has the sequence, so no build avoids it |
| `Malloc=1`, on the guess that the allocator sends the signals | As many signals |
| Disable the baseline tier | The module does not compile, since the interpreter lacks SIMD |
| Retry the test | It would also hide the page's own faults |
| **`JSC_useConcurrentJIT=false` in the test** | Under `strace`, all 6,038 signals arrived at two waiting instructions. By default, 4,320 arrived at 170 different ones |

With that option, none of 3,523 visits had a wrong verdict. Three sessions failed in the first 1,936, during which
the machine ran out of thread ids. None failed in the other 1,587.

The test keeps all its assertions, and still runs both compilers. A compilation for one thread can still signal a
worker that is running, which is rare since the test encrypts one bid.

The page cannot repair the browser, so WebKitGTK is listed as unsupported. Safari has not been run. We expect it to be
unaffected, since Apple's systems suspend a thread without a signal.
