/**
 * Makes the stages that callback starts one user action, which overload admits or refuses at its first stage.
 * @template T
 * @param {ActionOptions} options
 * @param {() => T} callback
 * @returns {T}
 */
export function runAction<T>(options: ActionOptions, callback: () => T): T;
/** Returns the current action, or a new one outside runAction. */
export function getAction(): Action;
export class Action {
    /** @param {ActionOptions} options */
    constructor({ timeoutMs, priority }: ActionOptions);
    getRemainingMs(): number;
    /** @returns {import("./stage.js").Command} */
    buildCommand(): import("./stage.js").Command;
    #private;
}
export type ActionOptions = {
    /**
     * Covers the whole action. The default is 5,000.
     */
    timeoutMs?: number | undefined;
    /**
     * From -4 to 3. Lower priorities are refused first.
     */
    priority?: number | undefined;
};
