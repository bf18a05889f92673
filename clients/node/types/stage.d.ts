/** Returns a UUIDv7. */
export function createRequestId(): string;
/**
 * One command of a stage.
 * @template T
 */
export class Call<T> {
    /**
     * @param {Request} request
     * @param {number} index
     * @param {(reply: any) => T} convert
     */
    constructor(request: Request, index: number, convert: (reply: any) => T);
    /** Returns the command's result or throws its KvgateError. */
    getResult(): T;
    #private;
}
/** A command or a transaction. A read has no requestId. */
export class Request {
    /**
     * @param {Command[]} commands
     * @param {string} [requestId]
     */
    constructor(commands: Command[], requestId?: string);
    /** A request that is applied is never sent again. That includes a write that may have run before it failed. */
    isApplied: boolean;
    isUncertain: boolean;
    /** @type {unknown[]} */
    results: unknown[];
    /** @type {KvgateError | undefined} */
    failure: KvgateError | undefined;
    commands: Command[];
    requestId: string | undefined;
    isWrite: boolean;
    /** Reports whether the latest run gave a result or a CommandError. */
    hasAnswer(): boolean;
    /** @param {string} requestId */
    assignTransactionId(requestId: string): void;
    /** @param {any[]} replies A reply or an Error for each of commands, which have been sent. */
    recordReplies(replies: any[]): void;
    /** @param {Error} cause */
    recordFailure(cause: Error): void;
    #private;
}
/** Redis commands with typed results. Values are decoded as UTF-8, except by read and write, and times are in seconds. */
export class Commands {
    /** @param {<T>(command: Command, convert: (reply: any) => T, isWrite: boolean) => Call<T>} addCall */
    constructor(addCall: <T>(command: Command, convert: (reply: any) => T, isWrite: boolean) => Call<T>);
    /**
     * Adds any read command. Strings in its result are Buffers.
     * @param {Command} command
     * @returns {Call<unknown>}
     */
    read(command_0: string, ...command: Argument[]): Call<unknown>;
    /**
     * Adds any command that writes to one partition. Strings in its result are Buffers.
     * @param {Command} command
     * @returns {Call<unknown>}
     */
    write(command_0: string, ...command: Argument[]): Call<unknown>;
    /** @param {Key} key */
    get(key: Key): Call<string | null>;
    /** @param {Key} key @param {Argument} value @param {{ex?: number, nx?: boolean}} [options] */
    set(key: Key, value: Argument, options?: {
        ex?: number;
        nx?: boolean;
    }): Call<boolean>;
    /** @param {Key} key */
    del(key: Key): Call<boolean>;
    /** @param {Key} key */
    incrby(key: Key, amount?: number): Call<number>;
    /** @param {Key} key @param {number} seconds @param {{nx?: boolean}} [options] */
    expire(key: Key, seconds: number, options?: {
        nx?: boolean;
    }): Call<boolean>;
    /** @param {Key} key @param {Key} field */
    hget(key: Key, field: Key): Call<string | null>;
    /** @param {Key} key */
    hgetall(key: Key): Call<Map<string, string>>;
    /** @param {Key} key @param {Record<string, Argument>} fields */
    hset(key: Key, fields: Record<string, Argument>): Call<number>;
    /** @param {Key} key @param {Key[]} fields */
    hdel(key: Key, ...fields: Key[]): Call<number>;
    /** @param {Key} key @param {Key} field */
    hincrby(key: Key, field: Key, amount?: number): Call<number>;
    /** @param {Key} key @param {Argument[]} values */
    rpush(key: Key, ...values: Argument[]): Call<number>;
    /** @param {Key} key @param {number} start @param {number} stop */
    lrange(key: Key, start: number, stop: number): Call<string[]>;
    /** @param {Key} key @param {number} start @param {number} stop */
    ltrim(key: Key, start: number, stop: number): Call<boolean>;
    #private;
}
/** @type {(stage: Stage) => Request[]} */
export let getRequests: (stage: Stage) => Request[];
/**
 * Calls that are sent together. Those on one partition keep their order, and the others are concurrent.
 * Each write gets a request ID when it is added, so it applies at most once however often the stage runs.
 */
export class Stage extends Commands {
    constructor();
    /**
     * Adds commands on one partition that run atomically. A saved requestId extends at-most-once across stages and processes.
     * @param {string} [requestId]
     */
    addTransaction(requestId?: string): Commands;
    /**
     * Gets the current position in the feed of key's partition. It precedes the stage's later reads of that partition.
     * @param {Key} key
     */
    getChangeCursor(key: Key): Call<string>;
    /**
     * Asks whether the write to key with requestId has applied. If it has not, it never will.
     * @param {string} requestId
     * @param {Key} key
     */
    resolve(requestId: string, key: Key): Call<boolean>;
    #private;
}
export type Key = string | Buffer;
export type Argument = string | Buffer | number;
export type Command = [string, ...Argument[]];
import { KvgateError } from "./errors.js";
import { Buffer } from "node:buffer";
