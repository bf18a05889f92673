// Package redisscript runs Redis's Lua 5.1 scripts on gopher-lua, with limits on time and memory.
//
// gopher-lua has no allocator hook and cannot interrupt a library function. So Compile rewrites each construct that allocates
// into a call that charges for it, and the library functions whose cost is not linear in their arguments are defined here.
// So are those in which gopher-lua's result differs from Lua's.
//
// Invariants:
//   - Each run has its own Lua state. Runs share only immutable functions.
//   - A script reaches nothing outside its state, except through Invocation.Call.
//   - A script cannot catch the error of a limit or of Invocation.Call.
package redisscript
