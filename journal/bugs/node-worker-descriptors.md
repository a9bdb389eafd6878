# Descriptors grew while Node.js worker threads were terminated: not slotdb

- **Found by** the `buyers` tester, a model: `buyers/probe_clients`.
- **Cause.** Node.js 20 leaks the descriptor of a module file if a worker is terminated while it imports it. Every added descriptor was a `.js` or `.mjs` file.

  | Workers | Descriptors after 80, 160 and 240 |
  |---|---|
  | The tester's | 39, 43, 58 |
  | The same, terminated only after the import | 19, 19, 19 |
  | Importing 40 other modules, without slotdb | 37, 47, 50 |

- **Fix.** None is needed.
