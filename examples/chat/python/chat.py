"""The chat backend of docs/modelling.md."""

import argparse
import contextlib
import functools
import hashlib
import json
import re
from collections.abc import AsyncGenerator, Awaitable, Callable

import kvgate
from aiohttp import web
from aiohttp.typedefs import Handler

PLUGIN_COUNT = 10
SETTINGS_PER_PLUGIN = 27
FLAGS_PER_PLUGIN = 3
HISTORY_LENGTH = 20
MAX_MESSAGES_PER_MINUTE = 600
SESSION_SECONDS = 30 * 60
# Stands for the part of a reply that a model produces at a time.
CHUNK_LENGTH = 8
# Keeps the newest messages of a history within the 8 MiB of one reply.
MAX_BODY_BYTES = 256 << 10
# Braces would be a hash tag.
USER_PATH = "/users/{user:[A-Za-z0-9_-]+}"

Endpoint = Callable[[kvgate.AsyncClient, str, dict[str, str]], Awaitable[object]]


async def run_first_stage(db: kvgate.AsyncClient, stage: kvgate.Stage) -> None:
    try:
        await db.run(stage)
    except kvgate.RefusedError as error:
        raise web.HTTPServiceUnavailable(headers={"Retry-After": "1"}, text=str(error)) from error


async def save_settings(db: kvgate.AsyncClient, user: str, body: dict[str, str]) -> object:
    stage = kvgate.Stage()
    stage.hset(f"settings:{user}", body)
    await run_first_stage(db, stage)
    return {}


async def poll_messages(db: kvgate.AsyncClient, user: str, query: dict[str, str]) -> object:
    """Return the next messages after the cursor, which is the number of messages that the device has."""
    if not re.fullmatch(r"[0-9]{0,15}", query["cursor"]):
        raise web.HTTPBadRequest(text="expected the cursor of an earlier response, or none")
    start = int(query["cursor"] or 0)
    stage = kvgate.Stage()
    page = stage.lrange(f"{{chat:{user}}}:history", start, start + HISTORY_LENGTH - 1)
    await run_first_stage(db, stage)
    messages = [message.decode() for message in page.result()]
    return {"messages": messages, "cursor": str(start + len(messages))}


async def send_message(db: kvgate.AsyncClient, user: str, body: dict[str, str]) -> object:
    """Make about 300 calls in 12 stages."""
    text, chat = body.get("text", ""), f"{{chat:{user}}}"
    stage = kvgate.Stage()
    limiter = stage.add_transaction()
    message_count = limiter.incrby(f"rate:{user}")
    limiter.expire(f"rate:{user}", 60, nx=True)
    previous_device = stage.get(f"session:{user}")
    history = stage.lrange(f"{chat}:history", -HISTORY_LENGTH, -1)
    await run_first_stage(db, stage)
    if message_count.result() > MAX_MESSAGES_PER_MINUTE:
        raise web.HTTPTooManyRequests(text="too many messages in this minute")

    answer = await compute_answer(db, user, text)

    stage = kvgate.Stage()
    turn = stage.add_transaction()
    turn.rpush(f"{chat}:history", text, answer)
    number = turn.incrby(f"{chat}:turns")
    stage.set(f"session:{user}", body.get("device", ""), ex=SESSION_SECONDS)
    await db.run(stage)
    return {
        "number": number.result(),
        "answer": answer,
        "history": [message.decode() for message in history.result()],
        "previous_device": (previous_device.result() or b"").decode(),
    }


async def compute_answer(db: kvgate.AsyncClient, user: str, text: str) -> str:
    """Run plugins in sequence, each of which reads its own configuration. A digest replaces the model."""
    prompt, settings = [text.encode()], f"settings:{user}"
    for plugin in range(PLUGIN_COUNT):
        stage = kvgate.Stage()
        calls = [stage.hget(settings, f"plugin{plugin}.option{index}") for index in range(SETTINGS_PER_PLUGIN)]
        calls += [stage.hget("flags", f"plugin{plugin}.flag{index}") for index in range(FLAGS_PER_PLUGIN)]
        await db.run(stage)
        prompt += [call.result() or b"" for call in calls]
    return hashlib.sha256(b"\n".join(prompt)).hexdigest()


async def stream_reply(db: kvgate.AsyncClient, user: str, body: dict[str, str]) -> object:
    """Store the reply chunk by chunk, in place of the user's previous one."""
    stage = kvgate.Stage()
    stage.delete(f"reply:{user}")
    await run_first_stage(db, stage)
    answer = await compute_answer(db, user, body.get("text", ""))
    for offset in range(0, len(answer), CHUNK_LENGTH):
        stage = kvgate.Stage()
        stage.hset(f"reply:{user}", {f"{offset:08}": answer[offset : offset + CHUNK_LENGTH]})
        await db.run(stage)
    return {"answer": answer}


async def follow_reply(db: kvgate.AsyncClient, user: str) -> AsyncGenerator[dict[bytes, bytes], None]:
    """Yield the chunks of the user's reply: at once, after each change, and every few seconds."""
    stage = kvgate.Stage()
    # The cursor precedes the read, so no chunk falls between the two.
    cursor, stored = stage.get_change_cursor(f"reply:{user}"), stage.hgetall(f"reply:{user}")
    await db.run(stage)
    chunks = stored.result()
    yield chunks
    async with contextlib.aclosing(db.follow_changes(f"reply:{user}", cursor.result())) as pages:
        async for page in pages:
            for mutation in (mutation for change in page.changes for mutation in change.mutations):
                if mutation.value is not None:
                    chunks[mutation.field] = mutation.value
                elif mutation.op in ("delete", "delete_prefix"):
                    chunks = {field: chunk for field, chunk in chunks.items() if not field.startswith(mutation.field)}
            if page.is_caught_up:
                yield chunks


async def serve_reply(db: kvgate.AsyncClient, request: web.Request) -> web.StreamResponse:
    """Send the reply so far as server-sent events, until the device disconnects."""
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    try:
        async with contextlib.aclosing(follow_reply(db, request.match_info["user"])) as replies:
            async for chunks in replies:
                reply = b"".join(chunks[field] for field in sorted(chunks)).decode()
                await response.prepare(request)
                await response.write(f"data: {json.dumps(reply)}\n\n".encode())
    except (kvgate.KvgateError, ConnectionError) as error:
        # After the end of a stream, a device connects again.
        if not response.prepared:
            raise web.HTTPBadGateway(text=str(error)) from error
    return response


def create_handler(db: kvgate.AsyncClient, timeout: float, endpoint: Endpoint) -> Handler:
    """Run each request as one kvgate action."""

    async def handle_request(request: web.Request) -> web.Response:
        try:
            body = {"cursor": request.query.get("cursor", "")} if request.method == "GET" else await request.json()
        except ValueError:
            body = None
        if not body or not isinstance(body, dict) or not all(name and isinstance(body[name], str) for name in body):
            raise web.HTTPBadRequest(text="expected a JSON object of strings, with no empty name")
        try:
            with kvgate.start_action(timeout=timeout):
                return web.json_response(await endpoint(db, request.match_info["user"], body))
        except kvgate.KvgateError as error:
            raise web.HTTPBadGateway(text=str(error)) from error

    return handle_request


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kvgate", default="redis://127.0.0.1:7418", help="URL of the sidecar")
    parser.add_argument("--port", type=int, default=8080, help="HTTP port on loopback")
    parser.add_argument("--timeout", type=float, default=2, help="deadline of a request, in seconds")
    options = parser.parse_args()
    db = kvgate.AsyncClient(options.kvgate)
    application = web.Application(client_max_size=MAX_BODY_BYTES)
    application.router.add_put(f"{USER_PATH}/settings", create_handler(db, options.timeout, save_settings))
    application.router.add_post(f"{USER_PATH}/messages", create_handler(db, options.timeout, send_message))
    application.router.add_get(f"{USER_PATH}/messages", create_handler(db, options.timeout, poll_messages))
    application.router.add_post(f"{USER_PATH}/reply", create_handler(db, options.timeout, stream_reply))
    application.router.add_get(f"{USER_PATH}/reply", functools.partial(serve_reply, db))
    application.on_cleanup.append(lambda _: db.aclose())
    web.run_app(application, host="127.0.0.1", port=options.port, access_log=None, shutdown_timeout=options.timeout)


if __name__ == "__main__":
    main()
