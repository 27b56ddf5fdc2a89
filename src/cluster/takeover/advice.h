// Words that several parts must say alike.
#pragma once

#include <string_view>

namespace tidemark::takeover {

// Of a stand-in that does not trust its seal.
inline constexpr std::string_view kAdviceToConfirm =
    "if the site's etcd has not been put back from a backup, run `tidemark confirm --trust-etcd`";

// The one bar that an heir can take over from its owner.
inline constexpr const char* kBarOfASwitchover = "its site is being switched over";

}  // namespace tidemark::takeover
