// Which certificates etcd must refuse, as the authority's folder records it. All of these block.
//
// etcd refuses by serial, and each renewal certifies the same key under a new one. So serials/NAME
// lists those that NAME had before its present one, and serials/.refused those of replaced keys.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace tidemark::setup {

// Call one of these before NAME.crt is replaced: the first if its key stays.
Status remember_serial(const std::string& tls_dir, const std::string& name);
Status refuse_serials(const std::string& tls_dir, const std::string& name);

Result<std::set<std::string>> refused_serials(const std::string& tls_dir);

}  // namespace tidemark::setup
