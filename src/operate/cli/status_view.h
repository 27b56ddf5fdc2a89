// A site's status for people, and for scripts.
#pragma once

#include <string>

#include "cli/output.h"
#include "status/outlook.h"

namespace tidemark::cli {

// The text comes in two parts, which together fit one screen unless it `shows_all`. The first needs
// only one round of this site's answers, so it need not wait for the other site or a second sample.
std::string answer_as_text(const status::Outlook& outlook, bool shows_all);
std::string prospects_as_text(const status::Outlook& outlook, bool shows_all);

// One line, in the form that monitoring plugins print.
std::string verdict_as_text(const status::Outlook& outlook, const status::Verdict& verdict);

// One line. With `details`, also every node's own answer.
Json status_as_json(const status::Outlook& outlook, const status::Verdict& verdict, bool details);

}  // namespace tidemark::cli
