// What both `status` and `restore` say of a stand-in that does not trust its seal.
#pragma once

#include <string_view>

namespace tidemark::takeover {

inline constexpr std::string_view kAdviceToConfirm =
    "if the site's etcd has not been put back from a backup, run `tidemark confirm --trust-etcd`";

inline constexpr const char* kBarUntilRejoin =
    "the other site has not rejoined since the promotion";

}  // namespace tidemark::takeover
