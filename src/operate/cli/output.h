// What a command gives to a script: an exit code and, with --json, one JSON document.
//
// Commands print prose as they please, and put facts into report(). With --json the process's
// standard output is turned into its standard error, so no prose can get into the document.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::cli {

using Json = nlohmann::ordered_json;

// Each has a name and an exit code in output.cc. Scripts rely on both.
enum class Outcome {
  kDone,
  kFailed,
  kNeedsYes,  // It has shown its plan, and changed nothing.
  kDiffers,   // The sites do, for `verify`; the file does, for `reload --dry-run`.
  kBadUsage,
  // Only of `status --check`, which exits as the Monitoring Plugins' interface says.
  kWarning,
  kCritical,
  kUnknown,
};

void begin_json();
bool speaks_json();

// An object, which finish() gives the keys "outcome" and "error". A listing makes it an array.
Json& report();
// For a command that runs on: one document on a line, at once. False if nobody reads it.
bool print_document(const Json& document);

void set_outcome(Outcome outcome);  // In place of what the command's Status implies.
std::string_view name_of_outcome(const Status& status);
// Prints the error and the report, and gives the exit code. That is 0 only if all of the
// standard output was written.
int finish(const Status& status);

template <typename T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}
inline Json or_null(const std::optional<Nanos>& time) {
  return time ? Json(to_seconds(*time)) : Json();
}
inline Json or_null(const std::string& name) { return name.empty() ? Json() : Json(name); }

}  // namespace tidemark::cli
