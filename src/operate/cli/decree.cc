#include "cli/decree.h"

#include <ranges>

#include "access/decrees.h"
#include "cli/output.h"

namespace tidemark::cli {

access::Canvass::Answers canvass(Session& session, const std::vector<std::string>& nodes,
                                 const access::proto::Request& request) {
  std::optional<access::Canvass> asking;
  return session.await<access::Canvass::Answers>([&](auto done) {
    asking.emplace(session.env().loop, session.env().network, nodes, request,
                   access::Canvass::Terms{.patience = 10s, .after_the_first = 5s}, done);
  });
}

Result<access::Canvass::Answers> proclaim(Session& session, access::proto::Decree& decree,
                                          const std::string& first) {
  TRY(access::sign(session.env().network, decree));
  access::proto::Request request;
  *request.mutable_decree() = decree;
  std::vector<std::string> all;
  std::ranges::remove_copy(std::views::keys(session.config().nodes), std::back_inserter(all),
                           first);
  auto of_first = first.empty() ? access::Canvass::Answers{} : canvass(session, {first}, request);
  auto answers = canvass(session, all, request);
  answers.replies.merge(of_first.replies);
  const auto others = std::views::keys(answers.problems);
  const std::vector<std::string> silent(others.begin(), others.end());
  report()["silent_nodes"] = silent;
  std::vector<std::string> own = session.config().nodes_of(session.site());
  std::erase(own, first);
  if (own.empty()) own = all;
  if (std::ranges::includes(silent, own)) {
    return fail("no node of {} has stored the order. {}: {}", session.site(), own.front(),
                answers.problems.at(own.front()));
  }
  if (silent.empty()) return answers;
  fmt::print(stderr,
             "tidemark: the order is not stored on {} ({}). Each takes it as soon as it reaches a "
             "node that has it. If the link is down, run this in the other site too\n",
             status::name_a_few(silent), answers.problems.begin()->second);
  return answers;
}

}  // namespace tidemark::cli
