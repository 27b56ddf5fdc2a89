"""Mail in which no body comes twice. Its text is a random walk over the pairs of words in Python's
manual, and its attachments are random bytes, as compressed files are."""

import base64
import random
import textwrap
from collections import defaultdict
from dataclasses import dataclass
from pydoc_data.topics import topics

MEAN_ATTACHMENT_BYTES = 205_000
WORDS = [word for word in " ".join(topics.values()).split() if any(map(str.isalpha, word))]
FOLLOWERS = defaultdict(list)
for earlier, later in zip(WORDS, WORDS[1:] + WORDS[:1]):
    FOLLOWERS[earlier].append(later)


@dataclass
class Message:
    subject: str
    head: bytes
    text: bytes
    attachment: bytes

    def encoded_attachment(self) -> bytes:
        return base64.encodebytes(self.attachment).replace(b"\n", b"\r\n")

    def whole(self) -> bytes:
        parts = [b"Content-Type: text/plain\r\n\r\n" + self.text]
        if self.attachment:
            parts.append(b"Content-Transfer-Encoding: base64\r\n\r\n" + self.encoded_attachment())
        return b"\r\n--part\r\n".join([self.head, *parts]) + b"\r\n--part--\r\n"


def prose(rng: random.Random, count: int) -> str:
    words = [rng.choice(WORDS)]
    for _ in range(count):
        words.append(rng.choice(FOLLOWERS[words[-1]]))
    return " ".join(words)


def address(rng: random.Random) -> str:
    return f"user{int(rng.paretovariate(0.4)) % 100_000}@example{rng.randrange(300)}.org"


def new_message(rng: random.Random, attachment_share: float) -> Message:
    subject = prose(rng, 6)
    head = [f"Received: from mx{rng.randrange(900)}.example.org ([192.0.2.{rng.randrange(255)}])"
            f"\r\n\tby relay{hop}.example.org with ESMTPS id {rng.getrandbits(48):X};"
            f"\r\n\tMon, 4 Jan 2027 09:{rng.randrange(60):02}:{rng.randrange(60):02} +0000"
            for hop in range(rng.randint(2, 7))]
    head += [f"From: {address(rng)}", f"To: {address(rng)}", f"Subject: {subject}",
             f"Message-ID: <{rng.getrandbits(96):x}@example.org>", "MIME-Version: 1.0",
             "Content-Type: multipart/mixed; boundary=part", ""]
    text = "\r\n".join(textwrap.wrap(prose(rng, int(rng.lognormvariate(6.1, 0.9))), 72))
    has_attachment = rng.random() < attachment_share
    size = int(rng.expovariate(1 / MEAN_ATTACHMENT_BYTES)) if has_attachment else 0
    return Message(subject, "\r\n".join(head).encode("ascii", "replace"),
                   text.encode("ascii", "replace"), rng.randbytes(size))
