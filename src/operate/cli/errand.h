// One run of a command on a site: which key it uses, whether that may give it, and what the nodes'
// log is told. Each node checks the key's role again, for itself.
#pragma once

#include <functional>
#include <span>

#include "cli/session.h"

namespace tidemark::cli {

inline constexpr const char* kIssueAdvice = "make another with `tidemark certs issue`";

void note_command_line(std::span<char*> words);
std::string login_and_machine();  // As this process sees them.

// The folder's named key, if it has one and not the operator's. Or else `identity`.
std::string named_key_or(const std::string& identity, const std::string& tls_dir);

// `command` is as it was typed, such as "snapshot create".
Status run_errand(const std::string& command, Invocation invocation,
                  const std::function<Status(const Invocation&)>& run);
// Makes each of its calls name the order that is being run, if any is.
void carry_errand(os::Gate& gate);

}  // namespace tidemark::cli
