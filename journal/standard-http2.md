# Back to the standard library's HTTP/2, and plain limits on headers

## The problem

Routers had [an HTTP/2 server of our own](data-path.md#http2): 975 lines that any stranger could reach. It took a router's CPU on that protocol from 17.1 to 7.4 µs a token, which is a few cores beside 8,000 accelerators.
Two bugs had been found in it, and controllers used the standard server anyway, so each limit had to be written and tested twice.

S5 had also outlived three fixes. Connections with over 400 lines of headers took turns to be read. That needed a ticker, deadlines that moved, and a hook inside our HTTP/2.
A flood that dialled again at once still shut everybody out: each of its connections was charged 1.3 MB, so a hundred filled the room for connections with no credential. The oldest was then closed, which was an honest client in its handshake.

## What replaced them

| Change | What it gives |
|---|---|
| net/http serves HTTP/2 everywhere | 975 lines and their tests are gone |
| A request of HTTP/1 with over about 1,100 lines gets a 431 | Parsing is bounded with no queue or timer. The shipped HAProxy already stops at 1,024. HTTP/2 has such a bound by itself, at about 2,000 |
| Large connections are closed first, while they hold over half of the room | A flood of large headers turns over only itself. `TestAClientIsServedBesideAFloodThatDialsAgainAtOnce` now passes, also with one long line in place of many |

Closing the heaviest first had been tried, and dropped because the peak of memory rose. That was with no limit on lines.

## What went wrong on the way

- **The first try took a router of 512 MiB to 1,229,** with 400 connections of 250 streams that gave no window. net/http buffers a short reply and sends it after the handler has returned, and so after its charge had ended. Controllers had always had that hole.
  The handler's wrapper now flushes first. The peak is 137 to 139 MiB in three runs, where our own server's was 67.
- **"Large" was first 256 KiB.** In a small room the flood filled it while all its connections were still growing toward that. It is now 128 KiB, just over a handshake with ordinary headers.
- **Python's h2 fails every open stream at a GOAWAY,** and net/http sends one at `Connection: close`. Our server had held it back until the last stream ended. Closing the connection when it goes idle could cut a reply that is still in net/http's buffer.
  So such a client gets the header only with a refusal, when it has nothing else open. That costs it one refused request, which had started no work.

## What is left

An unfinished block of headers on HTTP/2 is now ended by the idle limit or by a full room, not after 10 s. A flood of handshakes or of small requests can starve any host, and needs a balancer or firewall in front.

## The rules in detail, as of 0.6.0

A stopping router sends HTTP/2 clients a GOAWAY. Python's clients would fail their open answers at one, so a connection whose headers name Python, or that has no `User-Agent`, gets it only with a refusal, once its last answer has ended.
