#include "cli/output.h"

#include <cstdio>
#include <utility>

#include "admin/consent.h"
#include "cli/streams.h"

namespace tidemark::cli {
namespace {

struct Output {
  std::FILE* documents = nullptr;  // With --json: what the standard output was.
  Json report = Json::object();
  std::optional<Outcome> outcome;
};

Output& output() {
  static Output the_one;
  return the_one;
}

std::pair<std::string_view, int> name_and_exit_code(Outcome outcome) {
  switch (outcome) {
    case Outcome::kDone:
      return {"done", 0};
    case Outcome::kFailed:
      return {"failed", 1};
    case Outcome::kNeedsYes:
      return {"needs-yes", 1};
    case Outcome::kDiffers:
      return {"differs", 2};
    case Outcome::kBadUsage:
      return {"bad-usage", 3};
    case Outcome::kWarning:
      return {"warning", 1};
    case Outcome::kCritical:
      return {"critical", 2};
    case Outcome::kUnknown:
      return {"unknown", 3};
  }
  std::unreachable();
}

Outcome outcome_of(const Status& status) {
  if (status) return Outcome::kDone;
  return status.error().code == admin::kNeedsYes ? Outcome::kNeedsYes : Outcome::kFailed;
}

}  // namespace

void begin_json() { output().documents = std::exchange(stdout, stderr); }

bool speaks_json() { return output().documents != nullptr; }

Json& report() { return output().report; }

bool print_document(const Json& document) {
  const std::string line = document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  std::fputs(line.c_str(), output().documents);
  std::fflush(output().documents);
  return !has_lost_output();
}

void set_outcome(Outcome outcome) { output().outcome = outcome; }

std::string_view name_of_outcome(const Status& status) {
  return name_and_exit_code(output().outcome.value_or(outcome_of(status))).first;
}

int finish(const Status& status) {
  std::fflush(stdout);
  if (!status) fmt::print(stderr, "tidemark: {}\n", status.error().message);
  const auto [name, exit_code] = name_and_exit_code(output().outcome.value_or(outcome_of(status)));
  if (report().is_object()) {
    report().update({{"outcome", name}, {"error", status ? Json() : Json(status.error().message)}});
  }
  if (speaks_json()) print_document(report());
  if (!has_lost_output() || exit_code != 0) return exit_code;
  fmt::print(stderr, "tidemark: it is done, but its report cannot be written\n");
  return name_and_exit_code(Outcome::kFailed).second;
}

}  // namespace tidemark::cli
