/** What a person sees and types: output, units, progress, questions and exit codes. */
package dev.decant.cli.terminal;
