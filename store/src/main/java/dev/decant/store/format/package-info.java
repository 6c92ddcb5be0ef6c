/** The values that the store keeps and sends, and their one encoding. */
package dev.decant.store.format;
