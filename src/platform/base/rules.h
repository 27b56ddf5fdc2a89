// Names a safety rule at the place that enforces it: `if (rule_holds("hold-replies")) ...`.
//
// In the shipped program this is the constant true. A build with TIDEMARK_RULE_SWITCHES lets the
// simulator turn one rule off, to show that the tests notice.
#pragma once

#include <string>
#include <string_view>

namespace tidemark {

#ifdef TIDEMARK_RULE_SWITCHES
inline std::string removed_rule;
inline bool rule_holds(std::string_view name) { return name != removed_rule; }
#else
constexpr bool rule_holds(std::string_view /*name*/) { return true; }
#endif

}  // namespace tidemark
