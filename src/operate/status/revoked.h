// What a node gives as its Fitness.certificate_problem once no other node admits it.
#pragma once

namespace tidemark::status {

inline constexpr const char* kKeyIsRevoked = "its key is revoked";

}  // namespace tidemark::status
