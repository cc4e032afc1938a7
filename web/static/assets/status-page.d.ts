/** Runs the status page. The URL's fragment may hold the admin token: `#token=TOKEN`. */
export {};
