// Shards that moves and rebuilds have left less safe from the loss of a rack than a new group's.
#pragma once

#include "config/config.h"
#include "status/problem.h"
#include "wire/record.h"

namespace tidemark::status {

Problems rack_risks_of(const config::Config& config, const wire::SiteRecord& record,
                       const std::string& site);

}  // namespace tidemark::status
