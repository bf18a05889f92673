// Package redisscript runs Redis's Lua 5.1 scripts, with limits on time and memory.
//
// Compile turns each node of gopher-lua's syntax tree into a Go closure. Only the parser and the scalar types are gopher-lua's:
// its compiler, tables and libraries differ from Lua's in their results, and can neither charge for memory nor be interrupted.
//
// Invariants:
//   - Each run has its own globals. Runs share only immutable functions.
//   - A script reaches nothing outside its run, except through Invocation.Call.
//   - A script cannot catch the error of a limit or of Invocation.Call.
package redisscript
