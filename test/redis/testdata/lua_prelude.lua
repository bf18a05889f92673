local trace, kept, callBudget = {}, {}, 40
local function describe(value, depth)
  if type(value) == 'string' then return '"' .. value .. '"' end
  if type(value) == 'function' then return 'function' end
  if type(value) ~= 'table' then return value ~= value and 'nan' or tostring(value) end
  if depth == 0 then return 'table' end
  local parts = {}
  for key, field in pairs(value) do parts[#parts + 1] = describe(key, 0) .. '=' .. describe(field, depth - 1) end
  table.sort(parts)
  return '{' .. table.concat(parts, ',') .. '}'
end
local function emit(...)
  local values, parts = {...}, {}
  for index = 1, select('#', ...) do parts[index] = describe(values[index], 1) end
  trace[#trace + 1] = table.concat(parts, ' ')
end
-- The text of an error is compared only if the program has chosen it.
local function emitOutcome(ok, ...)
  local raised = ...
  if not ok and type(raised) == 'string' and not raised:find('E%d$') then emit(ok) else emit(ok, ...) end
end
local function isBudgetSpent() callBudget = callBudget - 1 return callBudget < 0 end
local function pass(...) return ... end
local meta = {}
local function box(n) return setmetatable({n = n}, meta) end
local function unbox(value) return type(value) == 'table' and value.n or value end
meta.__index = {add = function(self, n) return self.n + n end, x = 'inherited'}
meta.__newindex = function(_, key, value) emit('newindex', key, value) end
meta.__add = function(a, b) return box(unbox(a) - 2 * unbox(b)) end
meta.__unm = function(a) return box(1 - a.n) end
meta.__concat = function(a, b) return type(a) .. type(b) end
meta.__eq = function(a, b) return a.n == b.n end
meta.__lt = function(a, b) return a.n < b.n end
meta.__len = function() return 9 end
meta.__call = function(self, ...) return self.n, ... end
meta.__tostring = function() return 'box' end
local n1, n2, n3, s1, s2, a1, a2, a3, b1, r1, t1, t2 = 1, 2, 3, 'a', '10', nil, false, 7, box(4), {}, {}, {1, 2, 3}
local function f1(value) n1, a1 = n1 + 1, value return n1, value end
local function f2() n2, t1, t2 = n2 + 1, t2, t1 return n2 end
