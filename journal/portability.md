# Browsers and Windows

## Browsers

The page was tested only in Chromium, and had three dependencies on recent engines.

| Dependency | Found by | Fix |
|---|---|---|
| `Symbol.dispose`: esbuild's `using` falls back to a registered symbol, but the bindings do not | The failure in Firefox 140 | Define the same fallback before the bindings load |
| `light-dark()`, on which every colour depended | Reading the style sheet | A media query |
| `navigator.storage` | The first WebKitGTK run: saving a key threw | Check for it |

Playwright drives only its own patched Firefox and WebKit, so these tests use WebDriver. The current
Selenium package needs a newer Node.js than we support, and the test needs six commands, so it has
its own client.

Testing Debian's Firefox ESR alone would not have tested the failure: it had already moved to 153. CI
therefore also pins 128, the oldest that we state. The test passed in Firefox 128, 140 and 153, and
in WebKitGTK 2.50. Safari 16.4 and Chrome 111 follow from the features used (WebAssembly SIMD and
`color-mix()`), and have not been run.

## Windows

Only the node, the test network and the history checker use Unix interfaces. With them behind
features, the command compiled for Windows without another change. A MinGW build created a key,
downloaded a sheet, bid and verified its receipt under Wine 8, which needed a stand-in for
`bcryptprimitives.dll`. It has not run on Windows itself. CI type-checks the MSVC target, whose
standard library is available from more sources than MinGW's.
