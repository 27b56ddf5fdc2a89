// A site's status for people, and for scripts.
#pragma once

#include <string>

#include "admin/site_status.h"

namespace tidemark::cli {

std::string status_as_text(const admin::SiteStatus& status, const admin::Answers& answers);
// One line. With `details`, also every node's own answer.
std::string status_as_json(const admin::SiteStatus& status, const admin::Answers& answers,
                           bool details);

}  // namespace tidemark::cli
